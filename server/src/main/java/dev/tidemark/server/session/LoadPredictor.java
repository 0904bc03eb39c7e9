package dev.tidemark.server.session;

import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.DamagedRecordException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds to one connection's load the objects that other transactions loaded after the same miss.
 * Application servers render the same pages, so a chain of dependent misses in one is a chain in
 * the next, although the server cannot read the objects (journal/fewer-misses.md). The connection's
 * scheduler owns it.
 */
final class LoadPredictor {
  private static final int MAX_VERSIONS = 8;

  /** Below the size at which a message is sent in chunks, and the reply would overtake it. */
  private static final int MAX_BYTES = 48 << 10;

  /** A successor that was sent is not asked for, so every so often it is withheld as a test. */
  private static final int TEST_INTERVAL = 16;

  /** How many loads get no prediction after the client has asked for an object that it was sent. */
  private static final int PAUSE_LOADS = 64;

  private final SessionContext context;
  private long lastSnapshotTid;
  private long lastOid = SuccessorTable.NONE;
  private long lastPredictedOid = SuccessorTable.NONE;
  private int predictionCount;
  private int pausedLoadCount;

  LoadPredictor(SessionContext context) {
    this.context = context;
  }

  /** Learns from a valid {@code load}, and returns what to send before its reply, if anything. */
  @Nullable Fetched predictVersions(Load load) {
    long oid = load.oids().length == 1 ? load.oids()[0] : SuccessorTable.NONE;
    // Loads at one snapshot usually belong to one transaction.
    long previousOid = load.snapshotTid() == lastSnapshotTid ? lastOid : SuccessorTable.NONE;
    long predictedOid = lastPredictedOid;
    lastSnapshotTid = load.snapshotTid();
    lastOid = oid;
    lastPredictedOid = SuccessorTable.NONE;
    if (oid == SuccessorTable.NONE) {
      return null;
    }
    if (oid == predictedOid) {
      pausedLoadCount = PAUSE_LOADS; // For example a scan, which bypasses the cache.
    } else if (previousOid != SuccessorTable.NONE && previousOid != oid) {
      context.successors().recordSuccessor(previousOid, oid);
    }
    if (pausedLoadCount > 0) {
      pausedLoadCount--;
      return null;
    }
    return readSuccessors(oid, load.snapshotTid());
  }

  private @Nullable Fetched readSuccessors(long firstOid, long snapshotTid) {
    long oid = findNextOid(firstOid);
    if (oid == SuccessorTable.NONE) {
      return null;
    }
    // Read before any object, so that every open range below is true at least up to it (I7).
    long publishedTid = context.tail().getLastTid();
    List<Version> versions = new ArrayList<>(2);
    int sizeBytes = 0;
    for (; oid != SuccessorTable.NONE && oid != firstOid; oid = findNextOid(oid)) {
      Version version = loadIfResident(oid, snapshotTid);
      byte[] envelope = version == null ? null : version.envelope();
      if (version == null || envelope == null || !version.isCacheable()) {
        break;
      }
      sizeBytes += envelope.length;
      if (sizeBytes > MAX_BYTES || versions.size() == MAX_VERSIONS) {
        break;
      }
      versions.add(version);
    }
    // The horizon is checked after the reads, which reclamation may have raced with.
    if (versions.isEmpty() || context.state().get().findSnapshotError(snapshotTid) != null) {
      return null;
    }
    lastPredictedOid = versions.getFirst().oid();
    lastOid = versions.getLast().oid();
    context.counters().loads.add(versions.size());
    return new Fetched(publishedTid, versions);
  }

  private long findNextOid(long oid) {
    long successorOid = context.successors().findSuccessor(oid);
    return successorOid != SuccessorTable.NONE && ++predictionCount % TEST_INTERVAL == 0
        ? SuccessorTable.NONE
        : successorOid;
  }

  private @Nullable Version loadIfResident(long oid, long snapshotTid) {
    try {
      return context.environment().store().loadIfResident(oid, snapshotTid);
    } catch (DamagedRecordException | UncheckedIOException _) {
      return null; // Its own load repairs or reports it.
    }
  }
}
