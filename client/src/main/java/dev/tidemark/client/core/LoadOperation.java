package dev.tidemark.client.core;

import dev.tidemark.protocol.Version;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the missing elements of {@code versions}, joining requests that are already in flight.
 */
final class LoadOperation extends Operation<Version[]> {
  private final SnapshotPoint point;
  private final long[] oids;
  private final @Nullable Version[] versions;
  private final boolean cacheAdmission;
  private int missingCount;
  private ByteLimit limit = ByteLimit.NONE;

  LoadOperation(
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

  LoadOperation limitBytes(ByteLimit byteLimit) {
    limit = byteLimit;
    return this;
  }

  boolean isAdmittedToCache() {
    return cacheAdmission;
  }

  @Override
  void start(Link link) {
    if (failIfEnded(point.generation())) {
      return;
    }
    LoadRequest request = new LoadRequest(session, link, this, point.tid());
    for (int index = 0; index < oids.length; index++) {
      if (versions[index] == null) {
        if (request.isFull()) {
          request.send();
          request = new LoadRequest(session, link, this, point.tid());
        }
        request.addOrJoin(oids[index], index, true);
      }
    }
    request.send();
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
      request.send();
      return;
    }
    versions[index] = limit.admitVersion(version);
    if (--missingCount > 0) {
      deadlineNanos = session.getNanos() + session.options.unavailableTimeout().toNanos();
    } else if (!failIfEnded(point.generation())) {
      complete(versions);
    }
  }
}
