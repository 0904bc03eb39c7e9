package dev.tidemark.client.read;

import dev.tidemark.client.session.Link;
import dev.tidemark.client.session.ReadOperation;
import dev.tidemark.client.session.Session;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.client.session.TransactionCounters;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Version;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the missing elements of {@code versions}, joining requests that are already in flight.
 */
public final class LoadOperation extends ReadOperation<Version[]> {
  private final SnapshotPoint point;
  private final long[] oids;
  private final @Nullable Version[] versions;
  private final boolean cacheAdmission;
  private @Nullable TransactionCounters counters;
  private int missingCount;
  private boolean prefetch;
  private boolean preload;
  private ByteLimit limit = ByteLimit.NONE;

  public LoadOperation(
      Session session,
      SnapshotPoint point,
      long[] oids,
      @Nullable Version[] versions,
      boolean cacheAdmission) {
    super(session, session.options.unavailableTimeout());
    this.point = point;
    this.oids = oids;
    this.versions = versions;
    this.cacheAdmission = cacheAdmission;
    for (Version version : versions) {
      missingCount += version == null ? 1 : 0;
    }
  }

  public LoadOperation limitBytes(ByteLimit byteLimit) {
    limit = byteLimit;
    return this;
  }

  public LoadOperation countBytes(TransactionCounters transactionCounters) {
    counters = transactionCounters;
    return this;
  }

  /** Returns a load that only fills the cache, and so keeps no envelope on the heap. */
  public static LoadOperation createPrefetch(Session session, SnapshotPoint point, long[] oids) {
    LoadOperation operation =
        new LoadOperation(session, point, oids, new Version[oids.length], true);
    operation.prefetch = true;
    return operation.limitBytes(new ByteLimit(0));
  }

  /** Like {@link #createPrefetch}, but its result shows the sizes of a few small objects. */
  public static LoadOperation createPreload(Session session, SnapshotPoint point, long[] oids) {
    LoadOperation operation = createPrefetch(session, point, oids);
    operation.preload = true;
    return operation.limitBytes(new ByteLimit(2 << 20));
  }

  boolean isPreload() {
    return preload;
  }

  /** The caller of a limited load expands only the versions that it keeps. */
  boolean hasByteLimit() {
    return !limit.equals(ByteLimit.NONE);
  }

  boolean isAdmittedToCache() {
    return cacheAdmission;
  }

  @Override
  public void start(Link link) {
    if (failIfEnded(point.generation())) {
      return;
    }
    link.reads.removeQueued(this);
    queueRequest(link, prefetch, 0);
  }

  private void queueRequest(Link link, boolean background, int startIndex) {
    int oidCount =
        Math.min(Math.min(missingCount, oids.length - startIndex), Limits.MAX_REQUEST_OIDS);
    link.reads.runWhenFree(
        this, background, oidCount, () -> sendRequest(link, background, startIndex));
  }

  /** Requests the next missing elements from {@code startIndex} on, and queues the rest. */
  private void sendRequest(Link link, boolean background, int startIndex) {
    LoadRequest request = new LoadRequest(session, link, this, point.tid());
    int index = startIndex;
    for (int oidCount = 0; index < oids.length; index++) {
      if (versions[index] == null) {
        if (oidCount++ == Limits.MAX_REQUEST_OIDS) {
          break;
        }
        request.addOrJoin(oids[index], index, true);
      }
    }
    request.send(background);
    if (index < oids.length) {
      queueRequest(link, true, index);
    }
  }

  /** Takes the answer for {@code oids[index]}, or asks again if it is for another snapshot. */
  @SuppressWarnings("NullAway") // No element of versions is null once missingCount is 0.
  void acceptVersion(Link link, int index, Version version) {
    if (versions[index] != null || result.isDone()) {
      return;
    }
    if (version.startTid() > point.tid() || version.endTid() <= point.tid()) {
      LoadRequest request = new LoadRequest(session, link, this, point.tid());
      request.addOrJoin(oids[index], index, false);
      request.send(false);
      return;
    }
    if (counters != null) {
      counters.addReceivedVersion(version);
    }
    versions[index] = limit.admitVersion(version);
    if (--missingCount > 0) {
      renewDeadline();
    } else if (!failIfEnded(point.generation())) {
      complete(versions);
    }
  }
}
