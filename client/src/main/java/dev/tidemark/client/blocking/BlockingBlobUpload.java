package dev.tidemark.client.blocking;

import dev.tidemark.client.BlobUpload;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.protocol.BlobManifest;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ObjectKind;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Divides a stream into chunks for a {@link ChunkUploader}. Confined to the writing thread. */
final class BlockingBlobUpload implements BlobUpload {
  /** Below half of G1's smallest region, and the unit of a range read (journal/blobs.md). */
  static final int CHUNK_BYTES = 256 << 10;

  /** A blob up to this size is one object, and needs no commit of its own. */
  static final int MAX_INLINE_BYTES = 16 << 10;

  private static final int CHUNKS_PER_COMMIT = 8;
  private static final byte[] EMPTY = {};

  private enum State {
    WRITING,
    WRITTEN,
    COMMITTED,
    FAILED,
    CLOSED
  }

  private final ClientCore core;
  private final Duration retryTimeout;
  private final int maxInlineBytes;
  private final List<byte[]> unsentEnvelopes = new ArrayList<>();
  private final OutputStream stream = new ChunkingStream();
  private @Nullable ChunkUploader uploader;
  private @Nullable BlockingTransaction lastTransaction;
  private State state = State.WRITING;
  private byte[] buffer = EMPTY;
  private int bufferedBytes;
  private long sizeBytes;

  BlockingBlobUpload(ClientCore core, Duration retryTimeout, int maxInlineBytes) {
    this.maxInlineBytes = maxInlineBytes;
    this.core = core;
    this.retryTimeout = retryTimeout;
  }

  @Override
  public OutputStream getOutputStream() {
    return stream;
  }

  @Override
  public long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public void close() {
    boolean mayBeCommitted =
        state == State.COMMITTED
            || (lastTransaction != null && !lastTransaction.snapshot.isClosed());
    if (uploader != null && !mayBeCommitted && state != State.CLOSED) {
      uploader.expireUpload();
    }
    state = State.CLOSED;
    buffer = EMPTY;
    unsentEnvelopes.clear();
  }

  /** Hands the chunks to {@code transaction}, and returns the envelope of the blob's object. */
  byte[] transferChunks(BlockingTransaction transaction) {
    if (!transaction.core.equals(core)) {
      throw new IllegalArgumentException("The upload belongs to another client");
    }
    finishWriting();
    checkState(State.WRITTEN);
    if (uploader != null) {
      uploader.deleteUploadObject(transaction);
    }
    lastTransaction = transaction;
    transaction.afterCommit(_ -> state = State.COMMITTED);
    long[] chunkOids = uploader == null ? AddedReferences.NONE : uploader.listChunkOids();
    return new BlobManifest(sizeBytes, CHUNK_BYTES, chunkOids, buffer).encodeEnvelope();
  }

  private void writeBytes(byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    checkState(State.WRITING);
    // Any exception leaves this state, so that a blob never lacks a part of its stream.
    state = State.FAILED;
    if (sizeBytes + length > BlobManifest.MAX_SIZE_BYTES) {
      throw new IllegalArgumentException(
          "The blob would have %s bytes; the limit is %s (64 GiB)"
              .formatted(sizeBytes + length, BlobManifest.MAX_SIZE_BYTES));
    }
    for (int copiedBytes = 0; copiedBytes < length; ) {
      int stepBytes = Math.min(length - copiedBytes, CHUNK_BYTES - bufferedBytes);
      if (buffer.length < bufferedBytes + stepBytes) {
        buffer = Arrays.copyOf(buffer, Math.min(CHUNK_BYTES, 2 * (bufferedBytes + stepBytes)));
      }
      System.arraycopy(bytes, offset + copiedBytes, buffer, bufferedBytes, stepBytes);
      bufferedBytes += stepBytes;
      copiedBytes += stepBytes;
      if (bufferedBytes == CHUNK_BYTES) {
        addChunk(buffer);
        if (unsentEnvelopes.size() == CHUNKS_PER_COMMIT) {
          sendChunks();
        }
      }
    }
    sizeBytes += length;
    state = State.WRITING;
  }

  private void finishWriting() {
    if (state != State.WRITING) {
      return;
    }
    state = State.FAILED;
    buffer = Arrays.copyOf(buffer, bufferedBytes);
    if (sizeBytes > maxInlineBytes) {
      if (bufferedBytes > 0) {
        addChunk(buffer);
      }
      buffer = EMPTY;
      if (!unsentEnvelopes.isEmpty()) {
        sendChunks();
      }
      Objects.requireNonNull(uploader).awaitAllParts();
    }
    state = State.WRITTEN;
  }

  private void addChunk(byte[] data) {
    unsentEnvelopes.add(Envelope.encode(ObjectKind.BLOB_CHUNK, data, AddedReferences.NONE, true));
    bufferedBytes = 0;
  }

  private void sendChunks() {
    if (uploader == null) {
      uploader = new ChunkUploader(core, retryTimeout);
    }
    uploader.sendChunks(List.copyOf(unsentEnvelopes));
    unsentEnvelopes.clear();
  }

  private void checkState(State expectedState) {
    if (state != expectedState) {
      throw new IllegalStateException(
          switch (state) {
            case WRITING, WRITTEN -> "The upload's stream is closed";
            case COMMITTED -> "A commit has already created a blob from this upload";
            case FAILED -> "An earlier write to this upload failed. Start a new upload";
            case CLOSED -> "The upload is closed";
          });
    }
  }

  private final class ChunkingStream extends OutputStream {
    @Override
    public void write(int value) {
      writeBytes(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      writeBytes(bytes, offset, length);
    }

    @Override
    public void close() {
      finishWriting();
    }
  }
}
