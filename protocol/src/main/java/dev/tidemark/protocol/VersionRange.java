package dev.tidemark.protocol;

import org.jspecify.annotations.Nullable;

/** The protocol versions that a program supports, from {@code min} to {@code max} inclusive. */
public record VersionRange(int min, int max) {
  /** Starts each result of {@link #findMismatch}. */
  public static final String MISMATCH_PREFIX = "The remote end supports protocol ";

  /**
   * Returns why this program cannot communicate with one that supports {@code remote}, or null if
   * the ranges overlap. Both ends then use the lower {@code max}.
   */
  public @Nullable String findMismatch(VersionRange remote) {
    if (remote.max >= min && remote.min <= max) {
      return null;
    }
    return MISMATCH_PREFIX
        + "%s, and this program (Tidemark %s) supports %s. Upgrade %s"
            .formatted(
                remote.formatVersions(),
                ProductVersion.CURRENT,
                formatVersions(),
                remote.max < min ? "the remote end" : "this program");
  }

  private String formatVersions() {
    return min == max ? "version " + max : "versions " + min + " to " + max;
  }
}
