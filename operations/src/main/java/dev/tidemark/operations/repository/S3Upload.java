package dev.tidemark.operations.repository;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Writes one object, in parts unless it is small. It appears only at {@link #completeUpload}. */
final class S3Upload extends OutputStream {
  private static final int MIN_PART_BYTES = 8 << 20;

  /** An object has at most 10,000 parts, which then hold 1.9 TiB. */
  private static final int PARTS_PER_DOUBLING = 1250;

  private final S3Bucket bucket;
  private final String key;
  private final List<CompletedPart> parts = new ArrayList<>();
  private byte[] buffer = new byte[0];
  private int bufferedBytes;
  private @Nullable String uploadId;

  S3Upload(S3Bucket bucket, String key) {
    this.bucket = bucket;
    this.key = key;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int index = offset; index < offset + length; ) {
      int partBytes = MIN_PART_BYTES << (parts.size() / PARTS_PER_DOUBLING);
      if (bufferedBytes == partBytes) {
        uploadPart();
        continue;
      }
      int byteCount = Math.min(offset + length - index, partBytes - bufferedBytes);
      if (bufferedBytes + byteCount > buffer.length) {
        buffer = Arrays.copyOf(buffer, (int) Math.min(partBytes, 4L * (bufferedBytes + byteCount)));
      }
      System.arraycopy(bytes, index, buffer, bufferedBytes, byteCount);
      bufferedBytes += byteCount;
      index += byteCount;
    }
  }

  void completeUpload() throws IOException {
    if (uploadId == null) {
      String digest = S3Bucket.computeDigest(buffer, bufferedBytes);
      var _ =
          bucket.runCall(
              key,
              client ->
                  client.putObject(
                      request ->
                          request
                              .bucket(bucket.getName())
                              .key(key)
                              .contentMD5(digest)
                              .overrideConfiguration(
                                  bucket.createUploadConfiguration(bufferedBytes)),
                      createBody()));
      return;
    }
    uploadPart();
    var _ = bucket.runCall(key, this::joinParts);
  }

  /** An attempt whose reply was lost has ended the upload, and created the object. */
  private Object joinParts(S3Client client) {
    try {
      return client.completeMultipartUpload(
          request ->
              request
                  .bucket(bucket.getName())
                  .key(key)
                  .uploadId(uploadId)
                  .multipartUpload(upload -> upload.parts(parts)));
    } catch (S3Exception refusal) {
      if (refusal.statusCode() != 404) {
        throw refusal;
      }
      return client
          .listObjectsV2(request -> request.bucket(bucket.getName()).prefix(key).maxKeys(1))
          .contents()
          .stream()
          .findAny()
          .orElseThrow(() -> refusal);
    }
  }

  private void uploadPart() throws IOException {
    if (uploadId == null) {
      uploadId =
          bucket
              .runCall(
                  key,
                  client ->
                      client.createMultipartUpload(
                          request -> request.bucket(bucket.getName()).key(key)))
              .uploadId();
    }
    int partNumber = parts.size() + 1;
    String digest = S3Bucket.computeDigest(buffer, bufferedBytes);
    String tag =
        bucket
            .runCall(
                key,
                client ->
                    client.uploadPart(
                        request ->
                            request
                                .bucket(bucket.getName())
                                .key(key)
                                .uploadId(uploadId)
                                .partNumber(partNumber)
                                .contentMD5(digest)
                                .overrideConfiguration(
                                    bucket.createUploadConfiguration(bufferedBytes)),
                        createBody()))
            .eTag();
    parts.add(CompletedPart.builder().partNumber(partNumber).eTag(tag).build());
    bufferedBytes = 0;
  }

  /** Unlike {@link RequestBody#fromBytes}, this does not copy the buffer. */
  private RequestBody createBody() {
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(buffer, 0, bufferedBytes),
        bufferedBytes,
        "application/octet-stream");
  }
}
