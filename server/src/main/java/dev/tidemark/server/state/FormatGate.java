package dev.tidemark.server.state;

import java.util.function.IntConsumer;

/**
 * Keeps a server from reading a format that it does not support.
 *
 * @param maxLevel the highest level that this server reads
 * @param levelWriter durably marks the server's files with a level, unless they have a higher one
 */
public record FormatGate(int maxLevel, IntConsumer levelWriter) {
  /** For a state that is in no data directory. */
  public static final FormatGate UNMARKED = new FormatGate(FormatLevels.MAX, _ -> {});

  /**
   * Call it before any data of {@code level} is read or stored.
   *
   * @throws FormatLevelException if {@code level} exceeds {@code maxLevel}
   */
  public void enterLevel(int level) {
    FormatLevelException.checkLevel("The cluster", level, maxLevel);
    levelWriter.accept(level);
  }
}
