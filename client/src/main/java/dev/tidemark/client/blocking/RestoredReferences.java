package dev.tidemark.client.blocking;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.UndoRefusedException;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.stream.LongStream;

/**
 * Counts how an undo changes the references to each object, so that its refusal can name every
 * absent target. The vote repeats the check under locks.
 */
final class RestoredReferences {
  private final Long2IntOpenHashMap countChanges = new Long2IntOpenHashMap();
  private final LongSet finalTargetOids = new LongOpenHashSet();

  void addChange(long[] currentOids, long[] restoredOids) {
    for (long oid : currentOids) {
      countChanges.addTo(oid, -1);
    }
    for (long oid : restoredOids) {
      countChanges.addTo(oid, 1);
    }
  }

  /** Takes the references of a restored value that the undo does not overwrite afterwards. */
  void addFinalValue(long[] referencedOids) {
    LongStream.of(referencedOids).forEach(finalTargetOids::add);
  }

  /** Throws if a final value refers to one of {@code deletedOids}, even by a kept reference. */
  void checkTargetsRemain(long[] deletedOids) {
    checkNoAbsentTarget(LongStream.of(deletedOids).filter(finalTargetOids::contains).toArray());
  }

  /** Ignores the references to {@code oid}, which the undo creates again as a map. */
  void ignoreTarget(long oid) {
    countChanges.put(oid, Integer.MIN_VALUE / 2);
  }

  /** Throws unless {@code transaction}, with its writes, has each object that gains a reference. */
  void checkTargetsExist(ReadTransaction transaction) {
    long[] targetOids =
        countChanges
            .keySet()
            .longStream()
            .filter(oid -> countChanges.get(oid) > 0)
            .sorted()
            .toArray();
    long[] absentOids =
        transaction.loadVersionsWithin(/* maxBytes= */ 0, targetOids).stream()
            .filter(version -> !version.exists())
            .mapToLong(ObjectVersion::oid)
            .toArray();
    checkNoAbsentTarget(absentOids);
  }

  private static void checkNoAbsentTarget(long[] absentOids) {
    if (absentOids.length > 0) {
      throw new UndoRefusedException(
          "it would restore references to objects that are deleted. Undo their deletion too",
          absentOids);
    }
  }
}
