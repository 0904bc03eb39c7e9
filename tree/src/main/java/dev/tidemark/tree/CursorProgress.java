package dev.tidemark.tree;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How far a cursor has read. A transaction keeps this, and not the cursor with its pages. */
final class CursorProgress {
  private final KeyInterval interval;
  private final boolean descending;
  byte @Nullable [] lastKey;
  boolean finished;

  CursorProgress(KeyInterval interval, boolean descending) {
    this.interval = interval;
    this.descending = descending;
  }

  /** Has a serializable commit check what {@code toKeys} gives for the part that was read then. */
  void trackReads(TermSource source, Function<KeyInterval, List<KeyInterval>> toKeys) {
    source.trackReads(
        () ->
            finished
                ? toKeys.apply(interval)
                : lastKey == null
                    ? List.of()
                    : toKeys.apply(interval.getPartThrough(lastKey, descending)));
  }
}
