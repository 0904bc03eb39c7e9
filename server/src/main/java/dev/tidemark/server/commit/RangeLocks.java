package dev.tidemark.server.commit;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Locks on key ranges, which a vote takes after those of the {@link LockTable}. The commit
 * scheduler owns it.
 *
 * <p>A request waits for the earlier requests that write a key in one of its ranges, or have a
 * range that contains one of its keys. Those hold all their other locks already, so there is no
 * deadlock, and nobody starves. Requests without ranges are never compared with each other.
 */
final class RangeLocks {
  /** One vote's locks. */
  static final class Request {
    private final List<MapFootprint> maps;
    private final Runnable onGranted;
    private final List<Request> dependents = new ArrayList<>(0);
    private int blockerCount;
    private boolean queued;

    Request(List<MapFootprint> maps, Runnable onGranted) {
      this.maps = maps;
      this.onGranted = onGranted;
    }

    void grant() {
      onGranted.run();
    }
  }

  /** A request's footprint in one map. Equal only to itself, since {@link Request} is. */
  private record Claim(Request request, int mapIndex) {
    MapFootprint getMap() {
      return request.maps.get(mapIndex);
    }
  }

  private static final class MapClaims {
    final Set<Claim> all = new LinkedHashSet<>();
    final Set<Claim> withRanges = new LinkedHashSet<>();
  }

  private final Long2ObjectOpenHashMap<MapClaims> claimsByRoot = new Long2ObjectOpenHashMap<>();

  /** Grants {@code request} now, or when its last blocker is released. */
  void acquire(Request request) {
    request.queued = true;
    for (int index = 0; index < request.maps.size(); index++) {
      MapFootprint map = request.maps.get(index);
      MapClaims claims = claimsByRoot.computeIfAbsent(map.rootOid(), _ -> new MapClaims());
      for (Claim earlier : map.hasRanges() ? claims.all : claims.withRanges) {
        if (map.dependsOn(earlier.getMap()) || earlier.getMap().dependsOn(map)) {
          earlier.request().dependents.add(request);
          request.blockerCount++;
        }
      }
      Claim claim = new Claim(request, index);
      claims.all.add(claim);
      if (map.hasRanges()) {
        claims.withRanges.add(claim);
      }
    }
    if (request.blockerCount == 0) {
      request.grant();
    }
  }

  /** Releases a granted request, and returns those that the caller must now grant. */
  List<Request> release(Request request) {
    if (!request.queued) {
      return List.of();
    }
    request.queued = false;
    for (int index = 0; index < request.maps.size(); index++) {
      long rootOid = request.maps.get(index).rootOid();
      MapClaims claims = Objects.requireNonNull(claimsByRoot.get(rootOid));
      Claim claim = new Claim(request, index);
      claims.all.remove(claim);
      claims.withRanges.remove(claim);
      if (claims.all.isEmpty()) {
        claimsByRoot.remove(rootOid);
      }
    }
    List<Request> unblocked = new ArrayList<>(0);
    for (Request dependent : request.dependents) {
      if (--dependent.blockerCount == 0) {
        unblocked.add(dependent);
      }
    }
    return unblocked;
  }
}
