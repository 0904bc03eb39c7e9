package dev.tidemark.operations.repository;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A backup under a prefix of an S3 bucket, whose store must support conditional writes. */
final class S3Storage implements BackupStorage {
  private static final int PRECONDITION_FAILED = 412;

  private final S3Bucket bucket;
  private final String prefix;

  /** {@code prefix} is empty or ends with a slash. */
  S3Storage(S3Bucket bucket, String prefix) {
    this.bucket = bucket;
    this.prefix = prefix;
  }

  @Override
  public String formatLocation(String name) {
    return bucket.formatUrl(prefix + name);
  }

  @Override
  public boolean isRemote() {
    return true;
  }

  /** Some stores would create a mistyped bucket at the first write. */
  @Override
  public void prepareForWriting() throws IOException {
    var _ =
        bucket.runCall(
            "",
            client ->
                client.listObjectsV2(
                    list -> list.bucket(bucket.getName()).prefix(prefix).maxKeys(1)));
  }

  /** An interrupted upload stays in {@link #listUploads}, since its store may be down. */
  @Override
  public void writeFile(String name, ContentWriter writer) throws IOException {
    S3Upload upload = new S3Upload(bucket, prefix + name);
    writer.writeTo(upload);
    upload.completeUpload();
  }

  @Override
  public InputStream openFile(String name) throws IOException {
    return new S3Download(bucket, prefix + name);
  }

  @Override
  public Map<String, Long> listFiles() throws IOException {
    Map<String, Long> sizesByName = new HashMap<>();
    var request = ListObjectsV2Request.builder().bucket(bucket.getName()).prefix(prefix);
    ListObjectsV2Response page;
    do {
      page = bucket.runCall(prefix, client -> client.listObjectsV2(request.build()));
      page.contents().stream()
          .filter(object -> !object.key().endsWith("/"))
          .forEach(object -> sizesByName.put(getName(object.key()), object.size()));
      request.continuationToken(page.nextContinuationToken());
    } while (Boolean.TRUE.equals(page.isTruncated()));
    return sizesByName;
  }

  @Override
  public void deleteFile(String name) throws IOException {
    String key = prefix + name;
    var _ =
        bucket.runCall(
            key,
            client -> client.deleteObject(request -> request.bucket(bucket.getName()).key(key)));
  }

  @Override
  public List<Upload> listUploads() throws IOException {
    return bucket.runCall(
        prefix,
        client ->
            client
                .listMultipartUploadsPaginator(
                    request -> request.bucket(bucket.getName()).prefix(prefix))
                .uploads()
                .stream()
                .<Upload>map(upload -> new ListedUpload(bucket, getName(upload.key()), upload))
                .toList());
  }

  private record ListedUpload(S3Bucket bucket, String name, MultipartUpload upload)
      implements Upload {
    @Override
    public String getName() {
      return name;
    }

    @Override
    public void abortUpload() throws IOException {
      var _ =
          bucket.runCall(
              upload.key(),
              client -> {
                try {
                  client.abortMultipartUpload(
                      request ->
                          request
                              .bucket(bucket.getName())
                              .key(upload.key())
                              .uploadId(upload.uploadId()));
                  return true;
                } catch (NoSuchUploadException _) {
                  return false;
                }
              });
    }
  }

  @Override
  public boolean fileExists(String name) throws IOException {
    return findRevision(name) != null;
  }

  @Override
  public boolean tryCreateMarker(String name) throws IOException {
    // A repeated request fails its condition if the first one's reply was lost.
    byte[] content = UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8);
    if (tryReplaceFile(name, content, null) != null) {
      return true;
    }
    Revision stored = findRevision(name);
    return stored != null && Arrays.equals(stored.content(), content);
  }

  @Override
  public @Nullable Revision findRevision(String name) throws IOException {
    String key = prefix + name;
    return bucket
        .runCall(
            key,
            client -> {
              try {
                ResponseBytes<GetObjectResponse> object =
                    client.getObjectAsBytes(request -> request.bucket(bucket.getName()).key(key));
                return Optional.of(new Revision(object.asByteArray(), object.response().eTag()));
              } catch (NoSuchKeyException _) {
                return Optional.<Revision>empty();
              }
            })
        .orElse(null);
  }

  @Override
  public @Nullable String tryReplaceFile(String name, byte[] content, @Nullable String expectedTag)
      throws IOException {
    String key = prefix + name;
    String digest = S3Bucket.computeDigest(content, content.length);
    return bucket
        .runCall(
            key,
            client -> {
              try {
                return Optional.of(
                    client
                        .putObject(
                            request ->
                                request
                                    .bucket(bucket.getName())
                                    .key(key)
                                    .contentMD5(digest)
                                    .overrideConfiguration(
                                        bucket.createUploadConfiguration(content.length))
                                    .ifMatch(expectedTag)
                                    .ifNoneMatch(expectedTag == null ? "*" : null),
                            RequestBody.fromBytes(content))
                        .eTag());
              } catch (S3Exception refusal) {
                if (refusal instanceof NoSuchKeyException
                    || refusal.statusCode() == PRECONDITION_FAILED) {
                  return Optional.<String>empty();
                }
                throw refusal;
              }
            })
        .orElse(null);
  }

  @Override
  public Closeable tryLock(String name) {
    return () -> {};
  }

  private String getName(String key) {
    return key.substring(prefix.length());
  }

  @Override
  public void close() {
    bucket.close();
  }
}
