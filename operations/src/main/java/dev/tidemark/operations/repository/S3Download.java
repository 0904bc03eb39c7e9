package dev.tidemark.operations.repository;

import dev.tidemark.server.command.ExitCode;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/** Reads one immutable object. The library does not retry a broken response, so this resumes it. */
final class S3Download extends InputStream {
  private final S3Bucket bucket;
  private final String key;
  private final long sizeBytes;
  private ResponseInputStream<GetObjectResponse> response;
  private long readBytes;

  S3Download(S3Bucket bucket, String key) throws IOException {
    this.bucket = bucket;
    this.key = key;
    response = requestRest();
    sizeBytes = response.response().contentLength();
  }

  @Override
  public int read() throws IOException {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    for (int attempt = 1; readBytes < sizeBytes; attempt++) {
      try {
        int byteCount = response.read(bytes, offset, length);
        if (byteCount < 0) {
          throw new EOFException("the response ends at %s of %s".formatted(readBytes, sizeBytes));
        }
        readBytes += byteCount;
        return byteCount;
      } catch (IOException failure) {
        response.abort();
        if (attempt >= bucket.getMaxAttempts()) {
          throw bucket.createError(ExitCode.UNAVAILABLE, key, failure);
        }
      }
      try {
        Thread.sleep(S3Bucket.RETRY_INTERVAL);
      } catch (InterruptedException _) {
        throw new InterruptedIOException();
      }
      response = requestRest();
    }
    return -1;
  }

  private ResponseInputStream<GetObjectResponse> requestRest() throws IOException {
    String range = readBytes == 0 ? null : "bytes=" + readBytes + "-";
    return bucket.runCall(
        key,
        client -> {
          try {
            return client.getObject(
                request -> request.bucket(bucket.getName()).key(key).range(range));
          } catch (NoSuchKeyException _) {
            throw new NoSuchFileException(bucket.formatUrl(key));
          }
        });
  }

  /** Closing an unfinished response would read the rest of it. */
  @Override
  public void close() throws IOException {
    if (readBytes < sizeBytes) {
      response.abort();
    } else {
      response.close();
    }
  }
}
