package dev.tidemark.server.commit.validation;

import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.storage.run.MergeInputs;
import dev.tidemark.storage.run.RunStore;
import dev.tidemark.storage.run.UnappliedWrites;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sums the writes of each run map, from the start of their validation to the end of their votes. Of
 * any votes that pass, the last to start has counted all, so its check of the {@link MergeInputs}
 * covers them in any order of the log. The commit scheduler owns it.
 */
public final class RunWrites {
  /** One vote's write of one run map. */
  public record CountedWrite(long rootOid, int operationBytes) {}

  private final Map<Long, UnappliedWrites> writesByRootOid = new HashMap<>();
  private final RunStore runs;

  RunWrites(RunStore runs) {
    this.runs = runs;
  }

  /** Counts the writes of a vote, and returns them for {@link #removeWrites}. */
  public List<CountedWrite> addWrites(Footprint footprint) {
    List<CountedWrite> writes = new ArrayList<>(0);
    for (MapFootprint map : footprint.maps()) {
      if (appendsOperations(map)) {
        writes.add(new CountedWrite(map.rootOid(), map.write().operations().data().length));
      }
    }
    writes.forEach(write -> addToSum(write, 1));
    return writes;
  }

  public void removeWrites(List<CountedWrite> writes) {
    writes.forEach(write -> addToSum(write, -1));
  }

  /** Returns the sums of those maps of a counted vote whose inputs it must read, by root OID. */
  Map<Long, UnappliedWrites> selectUnreadMaps(Footprint footprint, long nowNanos) {
    Map<Long, UnappliedWrites> unreadMaps = new HashMap<>();
    for (MapFootprint map : footprint.maps()) {
      UnappliedWrites sum = appendsOperations(map) ? writesByRootOid.get(map.rootOid()) : null;
      if (sum != null && !runs.getMergeInputs().areInputsRead(map.rootOid(), sum, nowNanos)) {
        unreadMaps.put(map.rootOid(), sum);
      }
    }
    return unreadMaps;
  }

  private boolean appendsOperations(MapFootprint map) {
    return map.uncached() && map.write().appendsOperations() && runs.isRunMap(map.rootOid());
  }

  private void addToSum(CountedWrite write, int sign) {
    writesByRootOid.merge(
        write.rootOid,
        new UnappliedWrites(sign, (long) sign * write.operationBytes),
        (sum, change) -> sum.writeCount() + sign == 0 ? null : sum.add(change));
  }
}
