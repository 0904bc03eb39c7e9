package dev.tidemark.server.state;

import dev.tidemark.storage.run.RunFormat;

/**
 * The levels of the stored formats. A cluster writes the formats of a level only after it has
 * applied a {@link Command.RaiseFormatLevel} to it.
 */
public final class FormatLevels {
  /** The level of a state whose log has no such command: that of releases up to 0.3. */
  public static final int INITIAL = 2;

  /**
   * The level whose formats this release writes without a check. Every primary logs it before its
   * first commit, and needs no report for it, because members without it cannot connect.
   */
  public static final int MIN = 3;

  /**
   * The level of release 0.5. A primary logs it once every member has reported it, so a new cluster
   * also runs at {@link #MIN} for its first seconds.
   */
  public static final int RELEASE_0_5 = 4;

  /** The highest level that this release reads. */
  public static final int MAX = 4;

  private FormatLevels() {}

  public static RunFormat getRunFormat(int level) {
    return level < RELEASE_0_5 ? RunFormat.LEVEL_3 : RunFormat.LEVEL_4;
  }
}
