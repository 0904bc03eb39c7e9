package dev.tidemark.operations.repository;

import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * The connections to one bucket. Endpoint, region and credentials are all explicit, so the library
 * contacts no other host. Thread-safe.
 */
final class S3Bucket implements AutoCloseable {
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_CONNECTIONS = 64;

  /** The socket's timeout covers only reads, so an upload gets the time for this rate as well. */
  private static final long MIN_UPLOAD_BYTES_PER_SECOND = 16 << 10;

  /** Refusals that pass by themselves, or once the credentials are renewed. */
  private static final Set<String> TRANSIENT_CODES =
      Set.of(
          "ConditionalRequestConflict",
          "OperationAborted",
          "RequestTimeout",
          "BadDigest",
          "IncompleteBody",
          "InternalError",
          "SlowDown",
          "ExpiredToken",
          "TokenRefreshRequired");

  /**
   * Refusals of a signature. After a success, they may come from a credentials file that is being
   * rewritten.
   */
  private static final Set<String> SIGNATURE_CODES =
      Set.of("InvalidAccessKeyId", "SignatureDoesNotMatch", "InvalidToken");

  /** One request to the bucket. It may be repeated. */
  interface Call<T> {
    T run(S3Client client) throws IOException;
  }

  private final String name;
  private final URI endpoint;
  private final Duration timeout;
  private final S3Client client;
  private volatile boolean hasSucceeded;

  S3Bucket(
      String name,
      URI endpoint,
      String region,
      AwsCredentialsProvider credentials,
      Duration timeout) {
    this.name = name;
    this.endpoint = endpoint;
    this.timeout = timeout;
    client =
        S3Client.builder()
            .endpointOverride(endpoint)
            .region(Region.of(region))
            .credentialsProvider(credentials)
            .forcePathStyle(true)
            // The mode "auto", which the environment may select, asks the instance metadata
            // service.
            .defaultsMode(DefaultsMode.STANDARD)
            // Many stores lack the newer checksum headers, so uploads carry Content-MD5.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .httpClientBuilder(
                Apache5HttpClient.builder().maxConnections(MAX_CONNECTIONS).socketTimeout(timeout))
            // The library repeats neither a broken body nor an expired token.
            .overrideConfiguration(
                configuration -> configuration.retryStrategy(AwsRetryStrategy.doNotRetry()))
            .build();
  }

  String getName() {
    return name;
  }

  String formatUrl(String key) {
    return "s3://" + name + "/" + key;
  }

  /** Returns the Content-MD5 of the first {@code length} bytes, which Object Lock requires. */
  static String computeDigest(byte[] content, int length) throws IOException {
    return Md5Utils.md5AsBase64(new ByteArrayInputStream(content, 0, length));
  }

  AwsRequestOverrideConfiguration createUploadConfiguration(int sizeBytes) {
    return AwsRequestOverrideConfiguration.builder()
        .apiCallTimeout(timeout.plusSeconds(1 + sizeBytes / MIN_UPLOAD_BYTES_PER_SECOND))
        .build();
  }

  /**
   * Runs {@code call}, which concerns {@code key}. It repeats a transient failure for the timeout,
   * and gives a lasting one an exit code.
   */
  <T> T runCall(String key, Call<T> call) throws IOException {
    long deadlineNanos = 0;
    Duration delay = Duration.ZERO;
    while (true) {
      try {
        T result = call.run(client);
        hasSucceeded = true;
        return result;
      } catch (SdkException failure) {
        if (delay.isZero()) {
          deadlineNanos = System.nanoTime() + timeout.toNanos();
        }
        if (!isTransient(failure) || System.nanoTime() - deadlineNanos >= 0) {
          throw new CommandException(
              getExitCode(failure),
              "%s at %s: %s".formatted(formatUrl(key), endpoint, failure.getMessage()),
              failure);
        }
      }
      delay =
          delay.isZero()
              ? MIN_RETRY_DELAY
              : Collections.min(List.of(delay.multipliedBy(2), MAX_RETRY_DELAY));
      try {
        Thread.sleep(delay);
      } catch (InterruptedException _) {
        throw new InterruptedIOException();
      }
    }
  }

  private boolean isTransient(SdkException failure) {
    return switch (failure) {
      case NoSuchUploadException _, AbortedException _ -> false;
      case S3Exception refusal when refusal.isClockSkewException() -> true;
      case S3Exception refusal when SIGNATURE_CODES.contains(getErrorCode(refusal)) -> hasSucceeded;
      // A reply whose body broke off has no code.
      case S3Exception refusal when getErrorCode(refusal).isEmpty() && hasSucceeded -> true;
      default -> getExitCode(failure) == ExitCode.UNAVAILABLE;
    };
  }

  private static ExitCode getExitCode(SdkException failure) {
    return switch (failure) {
      case NoSuchBucketException _ -> ExitCode.USAGE;
      case NoSuchUploadException _ -> ExitCode.UNAVAILABLE;
      case S3Exception refusal when TRANSIENT_CODES.contains(getErrorCode(refusal)) ->
          ExitCode.UNAVAILABLE;
      case S3Exception refusal ->
          switch (refusal.statusCode()) {
            case 401, 403 -> ExitCode.PERMISSION_DENIED;
            case 408, 429 -> ExitCode.UNAVAILABLE;
            case 501, 505 -> ExitCode.FAILURE;
            default -> refusal.statusCode() < 500 ? ExitCode.FAILURE : ExitCode.UNAVAILABLE;
          };
      default -> ExitCode.UNAVAILABLE;
    };
  }

  private static String getErrorCode(S3Exception refusal) {
    AwsErrorDetails details = refusal.awsErrorDetails();
    return details == null ? "" : Objects.requireNonNullElse(details.errorCode(), "");
  }

  @Override
  public void close() {
    client.close();
  }
}
