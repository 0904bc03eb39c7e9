package dev.tidemark.operations.repository;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.ProfileFile;

/**
 * The credentials in a file that may be replaced at any time. A change is detected by the content,
 * and an invalid file leaves the previous credentials in use. Thread-safe.
 */
final class CredentialsFile implements AwsCredentialsProvider {
  private final Path file;
  private String parsedText = "";
  private @Nullable AwsCredentials credentials;
  private boolean hasWarned;

  CredentialsFile(Path file) {
    this.file = file;
  }

  @Override
  public synchronized AwsCredentials resolveCredentials() {
    try {
      String text = Files.readString(file);
      if (credentials == null || !text.equals(parsedText)) {
        credentials = parseCredentials(text);
        parsedText = text;
      }
      hasWarned = false;
    } catch (IOException
        | SdkClientException
        | IllegalArgumentException
        | IllegalStateException _) {
      // The library's message may quote the file.
      String message = file + " is unreadable or has no valid credentials";
      if (credentials == null) {
        throw SdkClientException.create(message);
      }
      if (!hasWarned) {
        System.err.println("Warning: " + message + "; the previous ones stay in use");
        hasWarned = true;
      }
    }
    return credentials;
  }

  private static AwsCredentials parseCredentials(String text) {
    ProfileFile profiles =
        ProfileFile.builder().content(text).type(ProfileFile.Type.CREDENTIALS).build();
    try (var provider = ProfileCredentialsProvider.builder().profileFile(profiles).build()) {
      return provider.resolveCredentials();
    }
  }
}
