package dev.tidemark.operations.repository;

import dev.tidemark.base.io.PathNames;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;

/** The mixin for commands that read or write a backup. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class RepositoryOptions {
  private static final Pattern S3_URL =
      Pattern.compile("(?i:s3)://([\\w][\\w.-]+)((?:/(?!\\.\\.?(?:/|$))[^/]+)*)/?");

  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      description =
          "The key that encrypts the backup: 64 hexadecimal digits. Default: no encryption.")
  private @Nullable Path keyFile;

  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      defaultValue = "${env:AWS_ENDPOINT_URL}",
      description =
          "The object store, such as https://s3.eu-west-1.amazonaws.com. Default: AWS_ENDPOINT_URL.")
  private @Nullable String endpoint;

  @Option(
      names = "--s3-region",
      paramLabel = "REGION",
      defaultValue = "${env:AWS_REGION:-us-east-1}",
      description = "The bucket's region. Default: AWS_REGION, or us-east-1.")
  private String region;

  @Option(
      names = "--s3-credentials",
      paramLabel = "FILE",
      description =
          "An AWS credentials file, which is read again when it changes. Default: AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.")
  private @Nullable Path credentialsFile;

  @Option(
      names = "--s3-timeout",
      paramLabel = "DURATION",
      defaultValue = "60s",
      description = "How long a failing request to the object store is retried. Default: 60s.")
  private Duration timeout;

  /** Returns the directory that {@code location} names, or null if it is an S3 URL. */
  public static @Nullable Path findDirectory(String location) throws IOException {
    if (location.strip().toLowerCase(Locale.ROOT).startsWith("s3:/")) {
      return null;
    }
    try {
      return PathNames.resolveLinksBeforeParents(Path.of(PathNames.checkNotUrl(location)));
    } catch (IllegalArgumentException _) {
      throw createLocationError(location);
    }
  }

  /** Replaces the paths of the key and the credentials. */
  public void resolveFiles(UnaryOperator<Path> resolver) {
    keyFile = keyFile == null ? null : resolver.apply(keyFile);
    credentialsFile = credentialsFile == null ? null : resolver.apply(credentialsFile);
  }

  /** Opens the backup in a directory or at an S3 URL. */
  public Repository openRepository(String location) throws IOException {
    EncryptionKey key = keyFile == null ? null : EncryptionKey.readFrom(keyFile);
    Path directory = findDirectory(location);
    return new Repository(
        directory == null ? openS3Storage(location) : new DirectoryStorage(directory), key);
  }

  private BackupStorage openS3Storage(String location) throws IOException {
    Matcher url = S3_URL.matcher(location.strip());
    if (!url.matches()) {
      throw createLocationError(location);
    }
    if (!timeout.isPositive() || region.isBlank()) {
      throw new CommandException(
          ExitCode.USAGE, "--s3-timeout must be positive, and --s3-region must not be empty");
    }
    return new S3Storage(
        new S3Bucket(url.group(1), parseEndpoint(), region, loadCredentials(), timeout),
        (url.group(2) + "/").substring(1));
  }

  private static CommandException createLocationError(String location) {
    return new CommandException(
        ExitCode.USAGE,
        "Expected a local path or s3://BUCKET/PREFIX, not the URL '%s'. A bucket's name has at least 3 letters, digits, dots or hyphens, and a host belongs in --s3-endpoint; prefix a local name with './'"
            .formatted(location));
  }

  private URI parseEndpoint() {
    String text = Objects.requireNonNullElse(endpoint, "").strip();
    try {
      URI url = new URI(text);
      if (url.getHost() != null && text.matches("https?://.*")) {
        return url;
      }
    } catch (URISyntaxException _) {
      // The message below gives the syntax.
    }
    throw new CommandException(
        ExitCode.USAGE,
        "--s3-endpoint: expected the object store's URL, such as https://s3.eu-west-1.amazonaws.com, not '%s'"
            .formatted(text));
  }

  private AwsCredentialsProvider loadCredentials() {
    try {
      AwsCredentialsProvider provider =
          credentialsFile == null
              ? EnvironmentVariableCredentialsProvider.create()
              : new CredentialsFile(credentialsFile);
      var _ = provider.resolveCredentials();
      return provider;
    } catch (SdkClientException _) {
      // The library's message may quote the file.
      throw new CommandException(
          ExitCode.USAGE,
          credentialsFile == null
              ? "An S3 URL needs --s3-credentials, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
              : "--s3-credentials: %s must be readable, and have aws_access_key_id and aws_secret_access_key under [default] or the profile that AWS_PROFILE names"
                  .formatted(credentialsFile));
    }
  }
}
