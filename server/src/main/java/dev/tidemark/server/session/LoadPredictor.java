package dev.tidemark.server.session;

import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.popularity.Subscription;
import dev.tidemark.server.popularity.SuccessorTable;
import dev.tidemark.server.state.ImportGuard;
import dev.tidemark.storage.DamagedRecordException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds to one connection's load the objects that other transactions read after the same object.
 * Application servers render the same pages, so a chain of dependent misses in one is a chain in
 * the next, although the server cannot read the objects (journal/fewer-misses.md). The connection's
 * scheduler owns it.
 */
final class LoadPredictor {
  private static final int MAX_VERSIONS = 8;

  /** Below the size at which a message is sent in chunks, and the reply would overtake it. */
  private static final int MAX_BYTES = 48 << 10;

  /** How many loads get no prediction after the client has asked for an object that it was sent. */
  private static final int PAUSE_LOADS = 64;

  private final SessionContext context;
  private final Subscription subscription;
  private long lastPredictedOid = SuccessorTable.NONE;
  private int pausedLoadCount;

  LoadPredictor(SessionContext context, Subscription subscription) {
    this.context = context;
    this.subscription = subscription;
  }

  /** Returns what to send before the reply to a valid {@code load}, if anything. */
  @Nullable Fetched predictVersions(Load load) {
    if (load.oids().length != 1) {
      return null;
    }
    long oid = load.oids()[0];
    if (oid == lastPredictedOid) {
      pausedLoadCount = PAUSE_LOADS; // For example a scan, which bypasses the cache.
    }
    lastPredictedOid = SuccessorTable.NONE;
    if (pausedLoadCount > 0) {
      pausedLoadCount--;
      return null;
    }
    return readSuccessors(oid, load.snapshotTid());
  }

  private @Nullable Fetched readSuccessors(long firstOid, long snapshotTid) {
    long oid = findNextOid(firstOid);
    if (oid == SuccessorTable.NONE
        || ImportGuard.findSnapshotRefusal(
                snapshotTid, context.environment().store(), context.state().get())
            != null) {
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
    context.counters().loads.add(versions.size());
    return new Fetched(publishedTid, versions);
  }

  private long findNextOid(long oid) {
    long successorOid = context.popularity().getSuccessors().findSuccessor(oid);
    return successorOid == SuccessorTable.NONE || subscription.containsObject(successorOid)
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
