package dev.tidemark.client.blocking;

import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.core.Snapshot;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.protocol.BlobManifest;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a range of a blob's chunks past the cache, and loads ahead while it is read in sequence.
 * Confined to the reading thread. A read that has thrown can be repeated.
 *
 * <p>It pins no snapshot. Chunks never change, so any later snapshot that has them serves as well.
 */
final class BlobInputStream extends InputStream {
  private static final int MIN_WINDOW_CHUNKS = 2;
  private static final int MAX_WINDOW_CHUNKS = 16;
  private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

  private final ClientCore core;
  private final BlobManifest manifest;
  private final long endOffset;

  /** The loads of the chunks that follow {@link #chunk}. */
  private final Queue<CompletableFuture<Version[]>> loads = new ArrayDeque<>();

  private SnapshotPoint point;

  /** The bytes from {@link #offset} to the end of their chunk or of the range. */
  private ByteBuffer chunk = EMPTY;

  private long offset;
  private int windowChunks = MIN_WINDOW_CHUNKS;
  private boolean closed;

  private BlobInputStream(
      ClientCore core, SnapshotPoint point, BlobManifest manifest, long offset, long endOffset) {
    this.core = core;
    this.point = point;
    this.manifest = manifest;
    this.offset = offset;
    this.endOffset = endOffset;
  }

  /** Opens a range of {@code blob}, which is the version at {@code point} or an own write. */
  static InputStream openRange(
      ClientCore core, SnapshotPoint point, ObjectVersion blob, long offset, long maxBytes) {
    BlobManifest manifest = decodeManifest(blob, point.tid());
    if (offset < 0 || offset > manifest.sizeBytes() || maxBytes < 0) {
      throw new IllegalArgumentException(
          "offset is %s and maxBytes is %s; neither may be negative, and blob %s ends at offset %s"
              .formatted(offset, maxBytes, blob.oid(), manifest.sizeBytes()));
    }
    long rangeBytes = Math.min(maxBytes, manifest.sizeBytes() - offset);
    if (manifest.chunkOids().length == 0) {
      return new ByteArrayInputStream(manifest.inlineData(), (int) offset, (int) rangeBytes);
    }
    // The chunks of an own write may be newer than the transaction's snapshot.
    long tid = blob.startTid() == ObjectVersion.UNCOMMITTED ? core.getWatermark() : point.tid();
    return new BlobInputStream(
        core, new SnapshotPoint(point.generation(), tid), manifest, offset, offset + rangeBytes);
  }

  static BlobManifest decodeManifest(ObjectVersion blob, long snapshotTid) {
    byte[] data = blob.data();
    if (data == null) {
      throw new ObjectNotFoundException(blob.oid(), snapshotTid);
    }
    if (blob.kind() != ObjectKind.BLOB) {
      throw new IllegalArgumentException(
          "Object %s has kind %s, and is no blob".formatted(blob.oid(), blob.kind()));
    }
    return BlobManifest.decode(data, blob.referencedOids());
  }

  @Override
  public int read() throws IOException {
    if (!fillChunk()) {
      return -1;
    }
    offset++;
    return Byte.toUnsignedInt(chunk.get());
  }

  @Override
  public int read(byte[] target, int targetOffset, int length) throws IOException {
    Objects.checkFromIndexSize(targetOffset, length, target.length);
    if (length == 0) {
      return 0;
    }
    if (!fillChunk()) {
      return -1;
    }
    int readBytes = Math.min(length, chunk.remaining());
    chunk.get(target, targetOffset, readBytes);
    offset += readBytes;
    return readBytes;
  }

  @Override
  public long transferTo(OutputStream target) throws IOException {
    long startOffset = offset;
    while (fillChunk()) {
      target.write(chunk.array(), chunk.arrayOffset() + chunk.position(), chunk.remaining());
      offset += chunk.remaining();
      chunk = EMPTY;
    }
    return offset - startOffset;
  }

  /** Loads nothing. */
  @Override
  public long skip(long byteCount) {
    long skippedBytes = Math.clamp(byteCount, 0, endOffset - offset);
    if (skippedBytes > chunk.remaining()) {
      discardChunks();
    } else {
      chunk.position(chunk.position() + (int) skippedBytes);
    }
    offset += skippedBytes;
    return skippedBytes;
  }

  @Override
  public int available() {
    return chunk.remaining();
  }

  @Override
  public void close() {
    closed = true;
    discardChunks();
  }

  /** Returns false at the end of the range. */
  private boolean fillChunk() throws IOException {
    if (closed) {
      throw new IOException("The blob's stream is closed");
    }
    if (!chunk.hasRemaining() && offset < endOffset) {
      try {
        chunk = awaitNextChunk();
      } catch (SnapshotTooOldException _) {
        point.generation().checkCurrent();
        point = new SnapshotPoint(point.generation(), core.getWatermark());
        chunk = awaitNextChunk();
      }
    }
    return chunk.hasRemaining();
  }

  private ByteBuffer awaitNextChunk() {
    int chunkIndex = (int) (offset / manifest.chunkBytes());
    long endIndex =
        Math.min(chunkIndex + (long) windowChunks, Math.ceilDiv(endOffset, manifest.chunkBytes()));
    windowChunks = Math.min(2 * windowChunks, MAX_WINDOW_CHUNKS);
    try {
      while (chunkIndex + loads.size() < endIndex) {
        loads.add(startLoad(manifest.chunkOids()[chunkIndex + loads.size()]));
      }
      return viewRange(Futures.await(loads.remove())[0], chunkIndex);
    } catch (RuntimeException | Error e) {
      discardChunks();
      throw e;
    }
  }

  private CompletableFuture<Version[]> startLoad(long oid) {
    Snapshot snapshot = core.openSnapshot(point);
    try {
      snapshot.setCacheAdmission(false);
      return snapshot.load(oid);
    } finally {
      snapshot.close();
    }
  }

  private ByteBuffer viewRange(Version version, int chunkIndex) {
    byte[] envelope = version.envelope();
    if (envelope == null) {
      throw new ObjectNotFoundException(version.oid(), point.tid());
    }
    ByteBuffer data = Envelope.viewData(ByteBuffer.wrap(Compression.expand(envelope)));
    long chunkOffset = (long) chunkIndex * manifest.chunkBytes();
    long expectedBytes = Math.min(manifest.chunkBytes(), manifest.sizeBytes() - chunkOffset);
    if (Envelope.getKind(envelope) != ObjectKind.BLOB_CHUNK || data.remaining() != expectedBytes) {
      throw new TidemarkException(
          "Object %s has kind %s and %s bytes, but its blob needs a chunk of %s bytes"
              .formatted(
                  version.oid(), Envelope.getKind(envelope), data.remaining(), expectedBytes));
    }
    int dataIndex = data.position();
    return data.limit(dataIndex + (int) Math.min(expectedBytes, endOffset - chunkOffset))
        .position(dataIndex + (int) (offset - chunkOffset));
  }

  private void discardChunks() {
    chunk = EMPTY;
    loads.clear();
    windowChunks = MIN_WINDOW_CHUNKS;
  }
}
