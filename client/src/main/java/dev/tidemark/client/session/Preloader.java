package dev.tidemark.client.session;

import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.DescribeObjects;
import dev.tidemark.protocol.Message.ObjectDescriptions;
import dev.tidemark.protocol.Message.PopularOids;
import dev.tidemark.protocol.Message.ReadReport;
import dev.tidemark.protocol.ObjectDescription;
import dev.tidemark.protocol.Version;
import dev.tidemark.tree.NodeLimits;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges reports for the OIDs of popular objects, and has the cache retain and load those at a
 * bounded rate (I8). The loads are ordinary ones (I3). Confined to the session's scheduler.
 */
public final class Preloader {
  /** Creates a load that fills the cache, and yields to those with a waiting caller. */
  public interface LoadFactory {
    Operation<Version[]> createLoad(Session session, SnapshotPoint point, long[] oids);
  }

  /** One batch is in flight at a time, so a miss waits behind little. */
  private static final int MAX_BATCH_OIDS = 32;

  /**
   * An object may have grown since its announcement, so its size is read at the load's snapshot. A
   * popular object is smaller than this, but one that is stored as a patch is described with it.
   */
  private static final int MAX_OBJECT_BYTES = NodeLimits.MAX_NODE_BYTES;

  /** 32 MB/s, in which an object counts with its overhead: at most 8,000 objects a second. */
  private static final long NANOS_PER_BYTE = 31;

  /** Retention lasts six or seven steps, so it outlasts a late repetition. */
  private static final long AGING_NANOS = TimeUnit.SECONDS.toNanos(PopularOids.REPEAT_SECONDS) / 4;

  private static final int MAX_QUEUED_OIDS = 1 << 14;

  private final Session session;
  private final LoadFactory loads;
  private final LongArrayFIFOQueue queuedOids = new LongArrayFIFOQueue();
  private @Nullable Operation<?> currentRequest;
  private long nextLoadNanos;
  private long lastAgingNanos;
  private long preloadedBytes;
  private boolean moreOidsAvailable;

  Preloader(Session session, LoadFactory loads) {
    this.session = session;
    this.loads = loads;
    lastAgingNanos = session.getNanos();
    nextLoadNanos = lastAgingNanos;
  }

  void acceptOids(PopularOids announcement) {
    moreOidsAvailable = announcement.more();
    for (long oid : announcement.oids()) {
      if (oid < 0 || oid > Limits.MAX_OID) {
        throw new ProtocolViolation(String.format("popular OID %s is out of range", oid));
      }
      session.cache.retainObject(oid);
      if (queuedOids.size() < MAX_QUEUED_OIDS) {
        queuedOids.enqueue(oid);
      }
    }
    loadNextBatch();
  }

  /** Sends a report if one is due. {@code pingSent} tells that this tick writes anyway. */
  void onTick(Link link, long nowNanos, boolean pingSent) {
    if (nowNanos - lastAgingNanos >= AGING_NANOS) {
      lastAgingNanos = nowNanos;
      session.cache.ageRetention();
    }
    // This resumes after a lost lease, and after a restart of the session has cancelled a timer.
    loadNextBatch();
    // A report that waited for credit would delay the votes behind it.
    if (link.hasSpareBulkCredit()
        && (session.readReporter.isReportDue(nowNanos, pingSent)
            || (pingSent && preloadedBytes > 0))) {
      sendReport(link);
    }
  }

  private void sendReport(Link link) {
    link.send(
        session.readReporter.takeReport(
            session.getNanos(),
            session.cache.getRetentionBytes(),
            Math.clamp(preloadedBytes, 0, Integer.MAX_VALUE),
            !queuedOids.isEmpty()));
    preloadedBytes = 0;
  }

  private void loadNextBatch() {
    if ((currentRequest != null && !currentRequest.result.isDone())
        || session.getNanos() - nextLoadNanos < 0
        || (queuedOids.isEmpty() && !moreOidsAvailable)) {
      return;
    }
    Link link = session.getServingLink();
    SnapshotPoint point = session.tryChooseSnapshot();
    if (link == null || point == null) {
      return;
    }
    LongArrayList missingOids = new LongArrayList(MAX_BATCH_OIDS);
    while (!queuedOids.isEmpty() && missingOids.size() < MAX_BATCH_OIDS) {
      long oid = queuedOids.dequeueLong();
      if (!session.cache.contains(oid, point.tid())) {
        missingOids.add(oid);
      }
    }
    if (!missingOids.isEmpty()) {
      describeBatch(point, missingOids.toLongArray());
    } else if (moreOidsAvailable && link.hasSpareBulkCredit()) {
      moreOidsAvailable = false;
      sendReport(link);
    }
  }

  private void describeBatch(SnapshotPoint point, long[] oids) {
    Call<ObjectDescriptions> call =
        new Call<>(
            session,
            new DescribeObjects(point.tid(), oids),
            ObjectDescriptions.class,
            point.generation());
    currentRequest = call;
    session.runWhenComplete(
        call.result,
        (reply, _) -> loadSmallObjects(point, reply == null ? List.of() : reply.objects()));
    session.startOperation(call);
  }

  private void loadSmallObjects(SnapshotPoint point, List<ObjectDescription> objects) {
    List<ObjectDescription> smallObjects =
        objects.stream().filter(object -> object.storedBytes() <= MAX_OBJECT_BYTES).toList();
    if (smallObjects.isEmpty()) {
      pauseAfterLoad(smallObjects, null);
      return;
    }
    long[] oids = smallObjects.stream().mapToLong(ObjectDescription::oid).toArray();
    Operation<Version[]> load = loads.createLoad(session, point, oids);
    currentRequest = load;
    session.runWhenComplete(load.result, (versions, _) -> pauseAfterLoad(smallObjects, versions));
    session.startOperation(load);
  }

  /** A failed load is not repeated, because its OIDs are announced again. */
  private void pauseAfterLoad(List<ObjectDescription> objects, Version @Nullable [] versions) {
    currentRequest = null;
    long sizeBytes = (long) MAX_BATCH_OIDS * ReadReport.PRELOAD_OVERHEAD_BYTES;
    if (versions != null) {
      sizeBytes = (long) versions.length * ReadReport.PRELOAD_OVERHEAD_BYTES;
      for (int index = 0; index < versions.length; index++) {
        byte[] envelope = versions[index].envelope();
        if (envelope != null) {
          // The result omits the envelopes that exceed the load's limit.
          sizeBytes += envelope.length > 0 ? envelope.length : objects.get(index).storedBytes();
        }
      }
      session.counters.preloadedVersions.add(versions.length);
    }
    preloadedBytes += sizeBytes;
    long pauseNanos = sizeBytes * NANOS_PER_BYTE;
    nextLoadNanos = session.getNanos() + pauseNanos;
    if (!session.isStopped() && (moreOidsAvailable || !queuedOids.isEmpty())) {
      session.schedule(pauseNanos, this::loadNextBatch);
    }
  }
}
