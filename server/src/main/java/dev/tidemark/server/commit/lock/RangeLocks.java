package dev.tidemark.server.commit.lock;

import dev.tidemark.server.commit.lock.LockTable.Request;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of the {@link LockTable} that locks key ranges and whole maps. A checked range is a
 * shared lock, which is incompatible with a write of one of its keys. Requests without ranges are
 * never compared with each other.
 */
final class RangeLocks {
  /** A granted or waiting request in the queue of one map. */
  private static final class QueueEntry {
    final Request request;
    final MapFootprint map;
    @Nullable QueueEntry previous;
    @Nullable QueueEntry next;

    QueueEntry(Request request, MapFootprint map) {
      this.request = request;
      this.map = map;
    }
  }

  /**
   * For each map, a linked list of requests in arrival order. A commit may name hundreds of
   * thousands of maps, so a list has no object besides its entries.
   */
  private static final class MapQueues {
    final Long2ObjectOpenHashMap<QueueEntry> lastEntriesByRoot = new Long2ObjectOpenHashMap<>();
    private final Map<Request, List<QueueEntry>> entriesByRequest = new HashMap<>();

    void addEntry(Request request, MapFootprint map) {
      QueueEntry entry = new QueueEntry(request, map);
      entry.previous = lastEntriesByRoot.put(map.rootOid(), entry);
      if (entry.previous != null) {
        entry.previous.next = entry;
      }
      entriesByRequest.computeIfAbsent(request, _ -> new ArrayList<>()).add(entry);
    }

    void removeEntries(Request request) {
      List<QueueEntry> entries = entriesByRequest.remove(request);
      if (entries != null) {
        entries.forEach(this::unlinkEntry);
      }
    }

    private void unlinkEntry(QueueEntry entry) {
      if (entry.previous != null) {
        entry.previous.next = entry.next;
      }
      if (entry.next != null) {
        entry.next.previous = entry.previous;
      } else if (entry.previous != null) {
        lastEntriesByRoot.put(entry.map.rootOid(), entry.previous);
      } else {
        lastEntriesByRoot.remove(entry.map.rootOid());
      }
    }
  }

  private final MapQueues allRequests = new MapQueues();
  private final MapQueues requestsWithRanges = new MapQueues();

  void addRequest(Request request) {
    for (MapFootprint map : request.getMaps()) {
      allRequests.addEntry(request, map);
      if (map.hasRanges()) {
        requestsWithRanges.addEntry(request, map);
      }
    }
  }

  void removeRequest(Request request) {
    allRequests.removeEntries(request);
    requestsWithRanges.removeEntries(request);
  }

  /**
   * Returns a request for which {@code request} must wait, or null. It prefers the latest, so that
   * a release wakes one request of a queue rather than all.
   */
  @Nullable Request findBlocker(Request request) {
    for (MapFootprint map : request.getMaps()) {
      MapQueues others = map.hasRanges() ? allRequests : requestsWithRanges;
      for (QueueEntry other = others.lastEntriesByRoot.get(map.rootOid());
          other != null;
          other = other.previous) {
        if ((other.request.precedes(request, true) && other.map.dependsOn(map))
            || (other.request.precedes(request, false) && map.dependsOn(other.map))) {
          return other.request;
        }
      }
    }
    return null;
  }
}
