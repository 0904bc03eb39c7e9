package dev.tidemark.objects;

import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.TreeEntry;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Adapts a map's cursor to a stream. */
final class EntryStreams {
  private EntryStreams() {}

  /** Like {@link #streamCursor(EntryCursor, long, Function)}, for all entries as they are. */
  static Stream<TreeEntry> streamCursor(EntryCursor cursor) {
    return streamCursor(cursor, Long.MAX_VALUE, entry -> entry);
  }

  /**
   * Returns a lazy, ordered stream of the first {@code maxCount} entries. It never splits, so that
   * even a parallel stream runs the cursor and {@code decoder} on one thread at a time.
   */
  static <E> Stream<E> streamCursor(
      EntryCursor cursor, long maxCount, Function<TreeEntry, E> decoder) {
    return StreamSupport.stream(
        new Spliterators.AbstractSpliterator<E>(Long.MAX_VALUE, Spliterator.ORDERED) {
          private long readCount;

          @Override
          public boolean tryAdvance(Consumer<? super E> action) {
            TreeEntry entry = readCount++ < maxCount ? cursor.readNext() : null;
            if (entry != null) {
              action.accept(decoder.apply(entry));
            }
            return entry != null;
          }

          @Override
          public @Nullable Spliterator<E> trySplit() {
            return null;
          }
        },
        false);
  }
}
