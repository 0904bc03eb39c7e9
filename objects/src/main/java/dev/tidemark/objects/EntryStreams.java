package dev.tidemark.objects;

import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.TreeEntry;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Adapts a map's cursor to a stream. */
final class EntryStreams {
  private EntryStreams() {}

  /** Returns a lazy, ordered stream. It never splits, because a snapshot belongs to one thread. */
  static Stream<TreeEntry> streamCursor(EntryCursor cursor) {
    return StreamSupport.stream(
        new Spliterators.AbstractSpliterator<TreeEntry>(Long.MAX_VALUE, Spliterator.ORDERED) {
          @Override
          public boolean tryAdvance(Consumer<? super TreeEntry> action) {
            TreeEntry entry = cursor.readNext();
            if (entry != null) {
              action.accept(entry);
            }
            return entry != null;
          }

          @Override
          public @Nullable Spliterator<TreeEntry> trySplit() {
            return null;
          }
        },
        false);
  }
}
