package dev.tidemark.operations.repository;

import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * The connections to one bucket. Endpoint, region and credentials are all explicit, so the library
 * contacts no other host. Thread-safe.
 */
final class S3Bucket implements AutoCloseable {
  static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private static final int MAX_CONNECTIONS = 64;

  /** Requests to the bucket. */
  interface Call<T> {
    T run(S3Client client) throws IOException;
  }

  private final String name;
  private final URI endpoint;
  private final int maxAttempts;
  private final S3Client client;

  S3Bucket(
      String name,
      URI endpoint,
      String region,
      AwsCredentialsProvider credentials,
      Duration timeout) {
    this.name = name;
    this.endpoint = endpoint;
    maxAttempts = Math.clamp(1 + timeout.dividedBy(RETRY_INTERVAL), 1, Integer.MAX_VALUE);
    RetryStrategy retries =
        AwsRetryStrategy.standardRetryStrategy().toBuilder()
            .maxAttempts(maxAttempts)
            .circuitBreakerEnabled(false)
            .backoffStrategy(BackoffStrategy.fixedDelayWithoutJitter(RETRY_INTERVAL))
            .throttlingBackoffStrategy(BackoffStrategy.fixedDelayWithoutJitter(RETRY_INTERVAL))
            .build();
    client =
        S3Client.builder()
            .endpointOverride(endpoint)
            .region(Region.of(region))
            .credentialsProvider(credentials)
            .forcePathStyle(true)
            // The mode "auto", which the environment may select, asks the instance metadata
            // service.
            .defaultsMode(DefaultsMode.STANDARD)
            // Many stores lack the newer checksum headers, and the manifest has its own checksums.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .httpClientBuilder(
                Apache5HttpClient.builder().maxConnections(MAX_CONNECTIONS).socketTimeout(timeout))
            .overrideConfiguration(
                configuration ->
                    configuration.retryStrategy(retries).apiCallTimeout(timeout.multipliedBy(2)))
            .build();
  }

  String getName() {
    return name;
  }

  int getMaxAttempts() {
    return maxAttempts;
  }

  String formatUrl(String key) {
    return "s3://" + name + "/" + key;
  }

  /** Runs {@code call}, which concerns {@code key}, and gives its failure an exit code. */
  <T> T runCall(String key, Call<T> call) throws IOException {
    try {
      return call.run(client);
    } catch (SdkException failure) {
      throw createError(getExitCode(failure), key, failure);
    }
  }

  CommandException createError(ExitCode exitCode, String key, Exception failure) {
    return new CommandException(
        exitCode,
        "%s at %s: %s".formatted(formatUrl(key), endpoint, failure.getMessage()),
        failure);
  }

  private static ExitCode getExitCode(SdkException failure) {
    return switch (failure) {
      case NoSuchBucketException _ -> ExitCode.USAGE;
      case NoSuchUploadException _ -> ExitCode.UNAVAILABLE;
      case S3Exception refusal when refusal.statusCode() == 401 || refusal.statusCode() == 403 ->
          ExitCode.PERMISSION_DENIED;
      case S3Exception refusal when refusal.statusCode() < 500 && refusal.statusCode() != 429 ->
          ExitCode.FAILURE;
      default -> ExitCode.UNAVAILABLE;
    };
  }

  @Override
  public void close() {
    client.close();
  }
}
