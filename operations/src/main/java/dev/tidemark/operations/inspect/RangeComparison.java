package dev.tidemark.operations.inspect;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.operations.Parallel;
import dev.tidemark.operations.ServerChannel;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Limits;
import dev.tidemark.server.admin.RangeVerifier;
import dev.tidemark.server.admin.RangeVerifier.DanglingReference;
import dev.tidemark.server.admin.RangeVerifier.Entry;
import dev.tidemark.server.admin.RangeVerifier.Request;
import dev.tidemark.server.admin.RangeVerifier.Result;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.commit.collection.RetiredSet;
import dev.tidemark.transport.control.ControlException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/** Compares every member's copy of a range of OIDs, at a recent snapshot. Thread-safe. */
final class RangeComparison {
  private static final int MAX_SNAPSHOT_ATTEMPTS = 5;
  private static final long SNAPSHOT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final TidemarkClient client;
  private final SequencedMap<Integer, ServerChannel> channelsById;

  // Guarded by this object's monitor.
  private long snapshotTid;
  private long snapshotEndNanos = System.nanoTime();
  private long retiredSetTid;
  private LongPredicate retiredSet = _ -> false;

  RangeComparison(TidemarkClient client, SequencedMap<Integer, ServerChannel> channelsById) {
    this.client = client;
    this.channelsById = channelsById;
  }

  /** {@code nextOid} is the database's. */
  static boolean isImportUnfinished(ReadTransaction snapshot, long nextOid) {
    return nextOid <= ImportMarker.OID && snapshot.loadVersion(ImportMarker.OID).exists();
  }

  /** The range that ends at {@code nextOid} also gets the problems of the reserved OIDs. */
  Findings compareRange(long firstOid, long endOid, long nextOid) {
    Findings findings = compareOids(firstOid, endOid, nextOid);
    if (endOid < nextOid) {
      return findings;
    }
    Findings reserved =
        compareOids(Math.max(nextOid, Limits.END_CLIENT_OID), Limits.MAX_OID + 1, nextOid);
    return findings.appendRange(
        new Findings(findings.endOid(), 0, 0, reserved.problemCount(), reserved.problems()));
  }

  private Findings compareOids(long firstOid, long endOid, long nextOid) {
    Findings findings = Findings.createEmpty(firstOid);
    for (int attempt = 1; findings.endOid() < endOid; ) {
      try (ReadTransaction snapshot = beginRecentSnapshot(/* isExpired= */ attempt > 1)) {
        findings =
            findings.appendRange(comparePrefix(snapshot, findings.endOid(), endOid, nextOid));
        attempt = 1;
      } catch (ControlException | SnapshotTooOldException failure) {
        // A short history may expire a snapshot while a server restarts.
        if ((failure instanceof ControlException refusal
                && refusal.getCode() != ErrorCode.SNAPSHOT_TOO_OLD)
            || attempt++ == MAX_SNAPSHOT_ATTEMPTS) {
          throw failure;
        }
      }
    }
    return findings;
  }

  /** Ranges share a snapshot for a while, so that not each of them waits for a lagging member. */
  private synchronized ReadTransaction beginRecentSnapshot(boolean isExpired) {
    if (!isExpired && System.nanoTime() - snapshotEndNanos < 0) {
      return client.beginAt(snapshotTid);
    }
    ReadTransaction snapshot = client.beginRead();
    snapshotTid = snapshot.getSnapshotTid();
    snapshotEndNanos = System.nanoTime() + SNAPSHOT_LIFETIME_NANOS;
    return snapshot;
  }

  /** Compares the part of the range that every server has answered. */
  private Findings comparePrefix(
      ReadTransaction snapshot, long firstOid, long endOid, long nextOid) {
    long tid = snapshot.getSnapshotTid();
    List<Result> results = readRange(new Request(tid, firstOid, endOid, /* listsEntries= */ false));
    Result first = results.getFirst();
    List<String> problems = new ArrayList<>();
    long comparedEndOid = first.endOid();
    long objectCount = first.objectCount();
    if (!results.stream().allMatch(result -> isIntactCopy(result, first))) {
      results = readRange(new Request(tid, firstOid, endOid, /* listsEntries= */ true));
      comparedEndOid = results.stream().mapToLong(Result::endOid).min().orElseThrow();
      objectCount = compareEntries(results, comparedEndOid, problems);
    }
    for (DanglingReference reference :
        listDanglingReferences(results, comparedEndOid, snapshot, nextOid)) {
      problems.add(
          "Object %s refers to object %s, which does not exist"
              .formatted(reference.oid(), reference.targetOid()));
    }
    return new Findings(comparedEndOid, objectCount, first.sizeBytes(), problems.size(), problems);
  }

  private static boolean isIntactCopy(Result result, Result other) {
    return result.entries().isEmpty()
        && result.endOid() == other.endOid()
        && result.digest() == other.digest();
  }

  private List<Result> readRange(Request request) {
    byte[] body = Json.encode(request);
    return Parallel.map(
            channelsById.values().stream(),
            channelsById.size(),
            channel ->
                Json.decode(
                    channel.callServer(server -> server.runCommand(RangeVerifier.COMMAND, body)),
                    Result.class))
        .toList();
  }

  /** Adds to {@code problems}, and returns the number of objects that exist on any server. */
  private long compareEntries(List<Result> results, long endOid, List<String> problems) {
    List<Integer> memberIds = List.copyOf(channelsById.keySet());
    Map<Long, List<Entry>> entriesByOid = new TreeMap<>();
    for (int server = 0; server < results.size(); server++) {
      for (Entry entry : results.get(server).entries()) {
        if (entry.oid() < endOid) {
          entriesByOid.computeIfAbsent(entry.oid(), _ -> new ArrayList<>()).add(entry);
          if (entry.digest() == 0) {
            problems.add(
                "Object " + entry.oid() + " is damaged on server " + memberIds.get(server));
          }
        }
      }
    }
    long objectCount = 0;
    for (List<Entry> entries : entriesByOid.values()) {
      objectCount += entries.stream().anyMatch(Entry::exists) ? 1 : 0;
      long digestCount =
          entries.stream()
              .mapToLong(Entry::digest)
              .filter(digest -> digest != 0)
              .distinct()
              .count();
      if (digestCount + (entries.size() < results.size() ? 1 : 0) > 1) {
        problems.add("The servers disagree about object " + entries.getFirst().oid());
      }
    }
    return objectCount;
  }

  private List<DanglingReference> listDanglingReferences(
      List<Result> results, long endOid, ReadTransaction snapshot, long nextOid) {
    List<DanglingReference> references =
        results.stream()
            .flatMap(result -> result.danglingReferences().stream())
            .filter(reference -> reference.oid() < endOid)
            .distinct()
            .toList();
    // Only the marker can be loaded during an import, which excludes a collection.
    if (references.isEmpty() || isImportUnfinished(snapshot, nextOid)) {
      return references;
    }
    LongPredicate isRetired = loadRetiredOids(snapshot);
    return FormerMembers.omitMemberships(
        snapshot,
        references.stream().filter(reference -> !isRetired.test(reference.oid())).toList());
  }

  /** A sweep deletes retired objects in any order (G3), so their references may dangle. */
  private synchronized LongPredicate loadRetiredOids(ReadTransaction snapshot) {
    ObjectVersion header = snapshot.loadVersion(GarbageOptions.FIRST_RETIRED_SET_OID);
    if (!header.exists()) {
      return _ -> false;
    }
    // One commit writes the whole set.
    if (header.startTid() != retiredSetTid) {
      retiredSet =
          RetiredSet.decodeObjects(
                  oid -> snapshot.exists(oid) ? ByteBuffer.wrap(snapshot.load(oid)) : null)
              ::containsOid;
      retiredSetTid = header.startTid();
    }
    return retiredSet;
  }
}
