package dev.tidemark.client.undo;

import dev.tidemark.protocol.LoggedCommit;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the <i>reversed</i> commits after a TID: an undo that is still in effect and names only
 * commits after that TID, and those commits. The log only states that they cancel each other, since
 * the transaction of an undo may write anything else too.
 */
final class ReversedCommits {
  private final long afterTid;
  private final NavigableMap<Long, long[]> undoneTidsByUndoTid = new TreeMap<>();
  private @Nullable LongSet reversedTids;

  ReversedCommits(long afterTid) {
    this.afterTid = afterTid;
  }

  /** Takes commits after {@code afterTid} in any order, also repeatedly. */
  void addCommit(LoggedCommit commit) {
    long[] undoneTids = commit.record().getUndoneTids();
    if (undoneTids.length > 0) {
      undoneTidsByUndoTid.put(commit.getTid(), undoneTids);
      reversedTids = null;
    }
  }

  boolean containsAll(LongList tids) {
    if (reversedTids == null) {
      reversedTids = computeReversedTids();
    }
    return reversedTids.containsAll(tids);
  }

  private LongSet computeReversedTids() {
    LongSet reversed = new LongOpenHashSet();
    LongSet ineffectiveTids = new LongOpenHashSet();
    undoneTidsByUndoTid
        .descendingMap()
        .forEach(
            (undoTid, undoneTids) -> {
              if (ineffectiveTids.contains(undoTid.longValue())) {
                return;
              }
              ineffectiveTids.addAll(LongArrayList.wrap(undoneTids));
              if (undoneTids[0] > afterTid) {
                reversed.add(undoTid.longValue());
                reversed.addAll(LongArrayList.wrap(undoneTids));
              }
            });
    return reversed;
  }
}
