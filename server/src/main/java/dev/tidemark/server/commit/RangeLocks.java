package dev.tidemark.server.commit;

import dev.tidemark.server.commit.LockTable.Request;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of the {@link LockTable} that locks key ranges and whole maps. A checked range is a
 * shared lock, which is incompatible with a write of one of its keys. Requests without ranges are
 * never compared with each other. The keys of a very large write are compared here too, in their
 * sorted order, which takes no memory.
 */
final class RangeLocks {
  /** The granted and waiting requests that name one map, in arrival order. */
  private static final class MapRequests {
    final SequencedMap<Request, MapFootprint> all = new LinkedHashMap<>();
    final SequencedMap<Request, MapFootprint> withRanges = new LinkedHashMap<>();
  }

  private final Long2ObjectOpenHashMap<MapRequests> requestsByRoot = new Long2ObjectOpenHashMap<>();

  void addRequest(Request request) {
    for (MapFootprint map : request.getMaps()) {
      MapRequests requests = requestsByRoot.computeIfAbsent(map.rootOid(), _ -> new MapRequests());
      requests.all.put(request, map);
      if (map.hasRangeLocks()) {
        requests.withRanges.put(request, map);
      }
    }
  }

  void removeRequest(Request request) {
    for (MapFootprint map : request.getMaps()) {
      MapRequests requests = Objects.requireNonNull(requestsByRoot.get(map.rootOid()));
      requests.all.remove(request);
      requests.withRanges.remove(request);
      if (requests.all.isEmpty()) {
        requestsByRoot.remove(map.rootOid());
      }
    }
  }

  /**
   * Returns a request for which {@code request} must wait, or null. It prefers the latest, so that
   * a release wakes one request of a queue rather than all.
   */
  @Nullable Request findBlocker(Request request) {
    for (MapFootprint map : request.getMaps()) {
      MapRequests requests = Objects.requireNonNull(requestsByRoot.get(map.rootOid()));
      SequencedMap<Request, MapFootprint> others =
          map.hasRangeLocks() ? requests.all : requests.withRanges;
      if (others.isEmpty()) {
        continue;
      }
      for (Map.Entry<Request, MapFootprint> other : others.reversed().entrySet()) {
        if ((other.getKey().precedes(request, true)
                && (other.getValue().dependsOn(map) || other.getValue().sharesUnlockedKey(map)))
            || (other.getKey().precedes(request, false) && map.dependsOn(other.getValue()))) {
          return other.getKey();
        }
      }
    }
    return null;
  }
}
