package dev.tidemark.tree;

import dev.tidemark.tree.KeyOperations.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keys of one map in one transaction, from which a client creates {@link QueryTerm}s.
 *
 * @param changes null if the transaction only reads
 */
public record TermSource(long rootOid, PrefixSet prefixes, @Nullable MapChanges changes) {
  /** A query has at most this many bytes of prefixes, and as many of operations. */
  static final int MAX_PART_BYTES = MapQuery.MAX_KEY_BYTES / 2;

  /** Returns the term without operations. */
  QueryTerm createTerm() {
    return new QueryTerm(
        rootOid,
        prefixes,
        changes == null || changes.showsStoredEntries(),
        KeyOperations.of(List.of()));
  }

  /** Returns the operations on the keys of {@code intervals}, in their order. */
  List<Operation> listOperations(Supplier<List<KeyInterval>> intervals) {
    List<Operation> operations = new ArrayList<>(0);
    if (changes != null && changes.hasWrites()) {
      for (KeyInterval interval : intervals.get()) {
        operations.addAll(changes.viewOperations(interval));
      }
    }
    return operations;
  }

  /** Has a serializable commit check the intervals that {@code readIntervals} gives then. */
  void trackReads(Supplier<List<KeyInterval>> readIntervals) {
    if (changes != null) {
      changes.trackReadIntervals(intervals -> intervals.addAll(readIntervals.get()));
    }
  }

  /** Returns {@code term} with other prefixes, and with {@code operations} in any order. */
  static QueryTerm completeTerm(QueryTerm term, PrefixSet prefixes, List<Operation> operations) {
    return new QueryTerm(
        term.rootOid(),
        prefixes,
        term.showsStoredEntries(),
        KeyOperations.of(
            operations.stream()
                .sorted(Comparator.comparing(each -> each.entry().key(), Arrays::compareUnsigned))
                .toList()));
  }
}
