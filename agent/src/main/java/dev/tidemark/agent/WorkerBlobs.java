package dev.tidemark.agent;

import dev.tidemark.client.BlobUpload;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.blocking.BlockingClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One connection's uploads for its next commit, and its downloads. Its thread owns it. */
final class WorkerBlobs {
  private static final int BUFFER_BYTES = 64 << 10;

  /**
   * A small blob is part of its commit, and counts toward its limit, unless this much precedes it.
   */
  private static final long MAX_INLINE_BYTES = 32 << 20;

  /** A larger blob is uploaded in chunks, which leave the heap before the vote. */
  private static final long MAX_SMALL_BLOB_BYTES = 16 << 10;

  private final TidemarkClient client;
  private final VoteMemory.Charge charge;
  private final BlobCache cache;
  private final List<BlobUpload> uploads = new ArrayList<>();
  private long uploadedBytes;
  private long heapBytes;

  WorkerBlobs(TidemarkClient client, BlobCache cache, VoteMemory.Charge charge) {
    this.client = client;
    this.charge = charge;
    this.cache = cache;
  }

  /**
   * Uploads the next {@code sizeBytes} of {@code channel}, and returns the upload's index. It reads
   * all of them even if the upload fails.
   */
  int receiveUpload(WorkerChannel channel, long sizeBytes) throws IOException {
    if (sizeBytes < 0) {
      throw new ProtocolException("The length of a blob is " + sizeBytes);
    }
    byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, sizeBytes)];
    long remainingBytes = sizeBytes;
    try {
      long maxInlineBytes = chargeUpload(sizeBytes) ? sizeBytes : 0;
      BlobUpload upload = ((BlockingClient) client).startBlobUpload(maxInlineBytes);
      uploadedBytes += sizeBytes;
      uploads.add(upload);
      while (remainingBytes > 0) {
        int length = (int) Math.min(buffer.length, remainingBytes);
        channel.in.readFully(buffer, 0, length);
        remainingBytes -= length;
        upload.getOutputStream().write(buffer, 0, length);
      }
      upload.getOutputStream().close();
    } catch (TidemarkException | IllegalArgumentException | IllegalStateException e) {
      channel.in.skipNBytes(remainingBytes);
      throw e;
    }
    return uploads.size() - 1;
  }

  /** Returns whether the blob stays in the heap until the vote, instead of leaving it in chunks. */
  private boolean chargeUpload(long sizeBytes) {
    boolean isSmall = sizeBytes <= Math.min(MAX_SMALL_BLOB_BYTES, MAX_INLINE_BYTES - uploadedBytes);
    long objectBytes = VoteMemory.estimateHeapBytes(1, 0);
    long dataBytes = VoteMemory.estimateHeapBytes(0, isSmall ? sizeBytes : 0);
    boolean isInline = charge.addUploadBytes(objectBytes, dataBytes) && isSmall;
    heapBytes += objectBytes + (isInline ? dataBytes : 0);
    return isInline;
  }

  /** Returns the heap that the uploads keep between two votes. */
  long getHeapBytes() {
    return heapBytes;
  }

  BlobUpload getUpload(int index) {
    if (index >= uploads.size()) {
      throw new IllegalArgumentException(
          "A write names upload %s, but the connection has %s".formatted(index, uploads.size()));
    }
    return uploads.get(index);
  }

  /** Discards the uploads that no commit has used. */
  void closeUploads() {
    uploads.forEach(BlobUpload::close);
    uploads.clear();
    uploadedBytes = 0;
    heapBytes = 0;
  }

  /** Returns the file of an existing blob, or empty if it is not complete after {@code timeout}. */
  Optional<Path> awaitFile(ReadTransaction transaction, ObjectVersion blob, Duration timeout)
      throws InterruptedException {
    // A rolled-back server issues an OID again, but never a TID.
    String name = "%s-%s-%s".formatted(transaction.getClusterId(), blob.oid(), blob.startTid());
    try {
      return BackgroundResults.awaitResult(
          cache.requestFile(
              name, transaction.getBlobSize(blob.oid()), () -> transaction.openBlob(blob.oid())),
          timeout);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot delete a file of the blob cache: " + e, e);
    }
  }
}
