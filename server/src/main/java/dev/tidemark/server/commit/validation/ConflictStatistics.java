package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.MapKey;
import dev.tidemark.protocol.Message.Conflict;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The most contended objects that this server has seen as the primary. Thread-safe. */
public final class ConflictStatistics {
  private static final int MAX_OBJECTS = 1024;
  private static final int MAX_LABELS = 16_384;

  /** An object's conflict count, with the commit labels and the map key of its latest conflict. */
  public record ContendedObject(
      long oid, long count, String loserLabel, String winnerLabel, byte @Nullable [] key) {}

  private final Map<Long, ContendedObject> objects = new HashMap<>();
  private final LinkedHashMap<Long, String> labelsByTid = new LinkedHashMap<>();

  public synchronized void recordCommit(long tid, String label) {
    if (!label.isEmpty()) {
      labelsByTid.put(tid, label);
      if (labelsByTid.size() > MAX_LABELS) {
        labelsByTid.pollFirstEntry();
      }
    }
  }

  public synchronized void recordConflict(Conflict conflict, String loserLabel) {
    for (int index = 0; index < conflict.oids().length; index++) {
      long oid = conflict.oids()[index];
      ContendedObject previous = objects.get(oid);
      String winnerLabel = labelsByTid.getOrDefault(conflict.currentTids()[index], "");
      long count = previous == null ? 1 : previous.count() + 1;
      byte[] key = MapKey.findKey(conflict.keys(), oid);
      objects.put(oid, new ContendedObject(oid, count, loserLabel, winnerLabel, key));
    }
    if (objects.size() > MAX_OBJECTS) {
      List<ContendedObject> kept = getMostContended(MAX_OBJECTS / 2);
      objects.clear();
      kept.forEach(object -> objects.put(object.oid(), object));
    }
  }

  public synchronized List<ContendedObject> getMostContended(int limit) {
    return objects.values().stream()
        .sorted(Comparator.comparingLong(ContendedObject::count).reversed())
        .limit(limit)
        .toList();
  }
}
