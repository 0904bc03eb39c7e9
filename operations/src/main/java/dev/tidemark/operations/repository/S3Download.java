package dev.tidemark.operations.repository;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/** Reads one immutable object, and resumes a broken response. */
final class S3Download extends InputStream {
  private final S3Bucket bucket;
  private final String key;
  private final long sizeBytes;
  private @Nullable ResponseInputStream<GetObjectResponse> response;
  private long readBytes;

  S3Download(S3Bucket bucket, String key) throws IOException {
    this.bucket = bucket;
    this.key = key;
    sizeBytes = bucket.runCall(key, this::openResponse).response().contentLength();
  }

  @Override
  public int read() throws IOException {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    if (readBytes == sizeBytes) {
      return -1;
    }
    return bucket.runCall(
        key,
        client -> {
          ResponseInputStream<GetObjectResponse> input = openResponse(client);
          try {
            int byteCount = input.read(bytes, offset, length);
            if (byteCount < 0) {
              throw new EOFException(
                  "the response ends at %s of %s".formatted(readBytes, sizeBytes));
            }
            readBytes += byteCount;
            return byteCount;
          } catch (IOException | SdkClientException failure) {
            input.abort();
            response = null;
            throw SdkClientException.create(failure.getMessage(), failure);
          }
        });
  }

  /** Requests the unread bytes, unless a response is open. */
  private ResponseInputStream<GetObjectResponse> openResponse(S3Client client)
      throws NoSuchFileException {
    if (response == null) {
      String range = readBytes == 0 ? null : "bytes=" + readBytes + "-";
      try {
        response =
            client.getObject(request -> request.bucket(bucket.getName()).key(key).range(range));
      } catch (NoSuchKeyException _) {
        throw new NoSuchFileException(bucket.formatUrl(key));
      }
    }
    return response;
  }

  /** Closing an unfinished response would read the rest of it. */
  @Override
  public void close() throws IOException {
    if (response != null && readBytes < sizeBytes) {
      response.abort();
    } else if (response != null) {
      response.close();
    }
  }
}
