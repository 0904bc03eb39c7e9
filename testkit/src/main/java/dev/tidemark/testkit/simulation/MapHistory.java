package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Version;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The oracle for maps: the entries of each map after each commit of one history. It knows keys and
 * values, and nothing about nodes except that all servers must store the same ones.
 */
final class MapHistory {
  private record MapCommit(MapAttempt attempt, NavigableMap<Integer, Long> entries) {}

  private final Simulator simulator;
  private final Map<Long, NavigableMap<Long, MapCommit>> commitsByRoot = new TreeMap<>();
  private final Map<Long, List<String>> nodesByTid = new HashMap<>();
  private final Map<Long, NavigableMap<Long, Version>> versionsByOid = new HashMap<>();

  /** The commits that the primary made by itself, which change no entry. */
  final NavigableSet<Long> handoverTids = new TreeSet<>(List.of(0L));

  MapHistory(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Returns the roots of the maps that exist at {@code snapshotTid}. */
  List<Long> listRoots(long snapshotTid) {
    return commitsByRoot.keySet().stream()
        .filter(
            rootOid -> {
              MapCommit commit = findCommit(rootOid, snapshotTid);
              return commit != null && !commit.attempt().deletesMap;
            })
        .toList();
  }

  NavigableMap<Integer, Long> getEntries(long rootOid, long snapshotTid) {
    MapCommit commit = findCommit(rootOid, snapshotTid);
    return commit == null ? new TreeMap<>() : commit.entries();
  }

  /** Returns whether M1 forbids the commit of {@code attempt}. */
  boolean hasKeyConflict(Attempt attempt) {
    return attempt.maps.stream()
        .anyMatch(
            map ->
                getLaterCommits(map, attempt).values().stream()
                    .anyMatch(later -> map.conflictsWith(later.attempt())));
  }

  /** Returns whether M2 allows a conflict, since a leaf of one of the maps may be newer. */
  boolean mayConflict(Attempt attempt) {
    return attempt.maps.stream()
        .anyMatch(
            map ->
                handoverTids.last() > attempt.snapshotTid
                    || !getLaterCommits(map, attempt).isEmpty());
  }

  void addCommit(long tid, Attempt attempt) {
    for (MapAttempt map : attempt.maps) {
      if (!map.hasWrites()) {
        continue;
      }
      if (!getLaterCommits(map, attempt).isEmpty()) {
        simulator.count(Coverage.CONCURRENT_MAP_COMMIT);
      }
      MapCommit commit = new MapCommit(map, map.applyTo(getEntries(map.rootOid, tid)));
      commitsByRoot.computeIfAbsent(map.rootOid, _ -> new TreeMap<>()).put(tid, commit);
    }
  }

  /**
   * Checks the nodes that some server has stored for a commit, for the first time or again (M4).
   */
  void checkNodes(long tid, List<Version> nodes) {
    List<String> descriptions = nodes.stream().map(MapHistory::describeNode).toList();
    nodes.forEach(
        node -> versionsByOid.computeIfAbsent(node.oid(), _ -> new TreeMap<>()).put(tid, node));
    List<String> expected = nodesByTid.computeIfAbsent(tid, _ -> descriptions);
    simulator.check(
        descriptions.equals(expected),
        () ->
            "M4: TID %s gave the nodes %s, and earlier %s".formatted(tid, descriptions, expected));
    if (nodes.stream().anyMatch(node -> node.envelope() == null)) {
      simulator.count(Coverage.DELETED_NODE);
    }
  }

  private static String describeNode(Version node) {
    byte[] envelope = node.envelope();
    return node.oid()
        + ":"
        + (envelope == null ? "deleted" : Arrays.hashCode(Compression.expand(envelope)));
  }

  private NavigableMap<Long, MapCommit> getLaterCommits(MapAttempt map, Attempt attempt) {
    return commitsByRoot
        .getOrDefault(map.rootOid, new TreeMap<>())
        .tailMap(attempt.snapshotTid, false);
  }

  private @Nullable MapCommit findCommit(long rootOid, long snapshotTid) {
    Map.Entry<Long, MapCommit> entry =
        commitsByRoot.getOrDefault(rootOid, new TreeMap<>()).floorEntry(snapshotTid);
    return entry == null ? null : entry.getValue();
  }
}
