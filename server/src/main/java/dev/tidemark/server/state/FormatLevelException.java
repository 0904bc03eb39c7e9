package dev.tidemark.server.state;

import dev.tidemark.protocol.ProductVersion;

/** Data has a format level above the highest that this program reads. */
public final class FormatLevelException extends RuntimeException {
  private FormatLevelException(String message) {
    super(message);
  }

  /** Throws if {@code level}, which {@code subject} has, exceeds {@code maxLevel}. */
  public static void checkLevel(String subject, int level, int maxLevel) {
    if (level > maxLevel) {
      throw new FormatLevelException(
          "%s has format level %s, and this program (Tidemark %s) supports up to %s. Upgrade it to the release of the other members, or a later one"
              .formatted(subject, level, ProductVersion.CURRENT, maxLevel));
    }
  }
}
