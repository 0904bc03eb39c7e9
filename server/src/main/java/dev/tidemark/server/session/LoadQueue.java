package dev.tidemark.server.session;

import dev.tidemark.base.Units;
import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.server.session.read.LargeVersionQueue;
import dev.tidemark.server.session.read.ReadQueues;
import dev.tidemark.server.session.read.VersionParts;
import dev.tidemark.server.state.ImportGuard;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.StoreStoppedException;
import dev.tidemark.transport.Connection;
import dev.tidemark.tree.QueryMemory;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers one connection's loads. Small resident objects are read on the connection's scheduler,
 * which owns this queue, and the others on the load executor. Loads share no lock with commits, and
 * a reply may follow a later commit's invalidation; the client accounts for that (I3).
 *
 * <p>Objects are read only while the connection is writable, so unsent bytes stay bounded. A
 * version above one frame is read in parts.
 */
final class LoadQueue {
  private static final Logger LOG = LoggerFactory.getLogger(LoadQueue.class);
  private static final int REPLY_BYTES = 32 << 10;
  private static final int VERSION_HEADER_BYTES = 3 * Long.BYTES;
  private static final int REQUEST_OVERHEAD_BYTES = 64;
  private static final int MAX_DISK_READS = 16;

  /** Twice what a client keeps open. */
  private static final int MAX_QUEUED_OIDS = 2 * Limits.MAX_OPEN_READ_OIDS;

  private static final int MAX_TASK_REPLY_BYTES = 320 << 10;

  /** What a load thread has found for one OID. */
  private sealed interface DiskResult {}

  private record Reply(Message message) implements DiskResult {}

  private record LargeVersion(VersionParts parts) implements DiskResult {}

  private record Unreadable() implements DiskResult {}

  /** A version that cannot be read in parts, and may exceed a frame. */
  private record WholeLoad(Request request, long oid) {}

  /** A task's reply may be as large as those of this many disk reads. */
  private static final int DISK_READS_PER_TASK = 4;

  /** The least that a queued task counts toward {@link #MAX_QUEUED_OIDS}. */
  private static final int OIDS_PER_TASK = Limits.MAX_REQUEST_OIDS / 64;

  /** Either loads {@link #oids}, or runs a {@link #task}. */
  private static final class Request {
    final long id;
    final long snapshotTid;
    final long[] oids;
    final @Nullable ReadTask task;

    /** What it counts toward {@link #MAX_QUEUED_OIDS}. */
    final int weight;

    final long startNanos;
    int nextIndex;
    int answeredCount;

    /** Its large versions that have been found and not sent. */
    int largeCount;

    boolean queued;

    /** Whether it no longer counts toward {@link #MAX_QUEUED_OIDS}. */
    boolean retired;

    boolean refused;

    /** The reply if the import marker exists at {@link #snapshotTid}, until that has been read. */
    @Nullable Refused refusalIfMarked;

    Request(
        long id,
        long snapshotTid,
        long[] oids,
        @Nullable ReadTask task,
        int weight,
        long startNanos) {
      this.startNanos = startNanos;
      this.id = id;
      this.snapshotTid = snapshotTid;
      this.oids = oids;
      this.task = task;
      this.weight = weight;
    }

    boolean hasNext() {
      return !refused && nextIndex < oids.length;
    }

    boolean canContinue() {
      return hasNext() && largeCount < LargeVersionQueue.MAX_TRANSFERS;
    }
  }

  private final Connection connection;
  private final SessionContext context;
  private final ObjectStore store;
  private final JobQueue jobs;
  private final Runnable flush;
  private final Runnable onProgress;
  private final ReadQueues.Clients reads;
  private final Queue<Request> requests = new ArrayDeque<>(0);
  private final Queue<WholeLoad> wholeLoads = new ArrayDeque<>(0);
  private final LargeVersionQueue largeVersions;
  private int requestCount;
  private int queuedOidCount;
  private int diskReadCount;
  private boolean stepQueued;
  private boolean loadingWhole;

  /** {@code flush} calls {@link #advance} now, and {@code onProgress} in a later task. */
  LoadQueue(
      Connection connection,
      SessionContext context,
      JobQueue jobs,
      ReadQueues.Clients reads,
      Runnable flush,
      Runnable onProgress) {
    this.connection = connection;
    this.context = context;
    this.store = context.environment().store();
    this.jobs = jobs;
    this.flush = flush;
    this.onProgress = onProgress;
    this.reads = reads;
    this.largeVersions = new LargeVersionQueue(connection, reads.objects(), onProgress);
  }

  /** Returns what is wrong with a request for {@code oids}, or null. */
  static @Nullable Refused findError(long snapshotTid, long[] oids, long maxTid) {
    if (snapshotTid > maxTid) {
      return refuseSnapshot(snapshotTid, maxTid);
    }
    if (oids.length == 0 || oids.length > Limits.MAX_REQUEST_OIDS) {
      return new Refused(
          ErrorCode.INVALID_REQUEST, "A request takes 1 to " + Limits.MAX_REQUEST_OIDS + " OIDs");
    }
    for (long oid : oids) {
      if (oid < 0 || oid > Limits.MAX_OID) {
        return new Refused(
            ErrorCode.INVALID_REQUEST, "OID " + oid + " is outside 0 to " + Limits.MAX_OID);
      }
    }
    return null;
  }

  private static Refused refuseSnapshot(long snapshotTid, long maxTid) {
    return new Refused(
        ErrorCode.INVALID_REQUEST, "Snapshot " + snapshotTid + " is above TID " + maxTid);
  }

  /** Queues a load whose snapshot may be at most {@code maxTid}. */
  void add(long requestId, Load load, long maxTid) {
    Refused error = findError(load.snapshotTid(), load.oids(), maxTid);
    if (error != null) {
      connection.send(requestId, error);
      return;
    }
    Request request =
        new Request(
            requestId, load.snapshotTid(), load.oids(), null, load.oids().length, getNanos());
    request.refusalIfMarked = ImportGuard.findRefusalIfMarked(load, store, context.state().get());
    addRequest(request);
    context.counters().loads.add(load.oids().length);
  }

  /** Queues a task that reads at {@code snapshotTid}, which may be at most {@code maxTid}. */
  void addTask(long requestId, long snapshotTid, long maxTid, int requestBytes, ReadTask task) {
    if (snapshotTid > maxTid) {
      connection.send(requestId, refuseSnapshot(snapshotTid, maxTid));
    } else {
      addRequest(
          new Request(
              requestId,
              snapshotTid,
              new long[0],
              task,
              Math.max(OIDS_PER_TASK, requestBytes / Long.BYTES),
              getNanos()));
    }
  }

  private void addRequest(Request request) {
    if (queuedOidCount + largeVersions.getWaitingCount() > MAX_QUEUED_OIDS) {
      connection.send(
          request.id,
          new Refused(
              ErrorCode.OVERLOADED,
              "The connection has over " + MAX_QUEUED_OIDS + " unanswered OIDs"));
      return;
    }
    request.queued = true;
    requests.add(request);
    requestCount++;
    queuedOidCount += request.weight;
  }

  /** Requests take turns, so a single load waits for one reply of each batch, not for all. */
  private void requeueRequest(Request request) {
    if (request.queued || request.retired) {
      return;
    }
    if (request.canContinue()) {
      request.queued = true;
      requests.add(request);
    } else if (!request.hasNext()) {
      request.retired = true;
      requestCount--;
      queuedOidCount -= request.weight;
    }
  }

  /** Returns the heap that the queued requests take. */
  long getQueuedBytes() {
    return (long) queuedOidCount * Long.BYTES
        + (long) (requestCount + 2 * largeVersions.getWaitingCount()) * REQUEST_OVERHEAD_BYTES;
  }

  /**
   * Answers as much as the socket and one step of the {@link JobQueue} allow. The caller flushes.
   */
  void advance() {
    largeVersions.sendParts();
    startWholeLoad();
    if (!canRead()) {
      return;
    }
    long deadlineNanos = connection.getScheduler().getNanos() + JobQueue.STEP_NANOS;
    do {
      Request request = requests.remove();
      request.queued = false;
      if (request.refusalIfMarked != null) {
        readImportMarker(request, request.refusalIfMarked);
        continue;
      }
      if (request.task == null) {
        sendNextReply(request, deadlineNanos);
      } else {
        runTask(request, request.task);
      }
      requeueRequest(request);
    } while (canRead() && !hasPassed(deadlineNanos));
    if (canRead() && !stepQueued) {
      stepQueued = true;
      jobs.addStep(
          JobQueue.Kind.LOADS,
          () -> {
            stepQueued = false;
            flush.run();
          });
    }
  }

  private boolean canRead() {
    return !requests.isEmpty() && canReadDisk() && connection.isWritable(Lane.BULK);
  }

  /** While memory is scarce, it reads only what it can send at once. */
  private boolean canReadDisk() {
    return diskReadCount == 0
        || (diskReadCount < MAX_DISK_READS
            && (long) diskReadCount * connection.getFrameBytes()
                < connection.getWindowPool().getMaxReadBytes()
            && (!connection.getWindowPool().isScarce()
                || diskReadCount * connection.getFrameBytes() < connection.getCredit(Lane.BULK)));
  }

  private boolean hasPassed(long deadlineNanos) {
    return connection.getScheduler().getNanos() - deadlineNanos >= 0;
  }

  /** Queues {@code request} again, unless its snapshot has the partial state of an import. */
  private void readImportMarker(Request request, Refused refusal) {
    diskReadCount++;
    reads
        .objects()
        .submitRead(
            ObjectStore.MAX_RESIDENT_BYTES,
            () -> loadBlocking(ImportMarker.OID, request.snapshotTid),
            reply -> {
              diskReadCount--;
              request.refusalIfMarked = null;
              if (!(reply instanceof Loaded loaded)) {
                send(request, reply);
              } else if (loaded.versions().getFirst().envelope() != null) {
                send(request, refusal);
              }
              requeueRequest(request);
              onProgress.run();
            });
  }

  private void runTask(Request request, ReadTask task) {
    Message reply = runIfResident(task);
    if (reply != null) {
      send(request, reply);
      return;
    }
    diskReadCount += DISK_READS_PER_TASK;
    context.counters().diskLoads.increment();
    submitTask(request, task, /* isLarge= */ false);
  }

  private void submitTask(Request request, ReadTask task, boolean isLarge) {
    (isLarge ? reads.largeQueries() : reads.objects())
        .submitRead(
            MAX_TASK_REPLY_BYTES,
            () -> runBlocking(task, request.snapshotTid, isLarge),
            reply -> {
              if (reply.isEmpty() && !isLarge) {
                submitTask(request, task, /* isLarge= */ true);
              } else {
                completeTask(request, reply.orElseGet(this::createMemoryRefusal));
              }
            });
  }

  private Refused createMemoryRefusal() {
    long heapBytes = context.settings().heapBytes();
    return new Refused(
        ErrorCode.INVALID_REQUEST,
        "The query needs more than %s of memory, an eighth of the server's heap. Query fewer indexes at once, or start the servers with a larger -Xmx"
            .formatted(Units.formatBytes(VersionSource.computeLargeQueryBytes(heapBytes))));
  }

  private @Nullable Message runIfResident(ReadTask task) {
    try {
      return task.run(
          new VersionSource(
              store, connection.getScheduler(), context.settings().heapBytes(), false));
    } catch (VersionSource.BlockingRequiredException
        | QueryMemory.LimitExceededException
        | DamagedRecordException
        | UncheckedIOException _) {
      return null; // The blocking run repairs or reports damage.
    }
  }

  /** Returns no reply if the task exceeds its working memory. */
  private Optional<Message> runBlocking(ReadTask task, long snapshotTid, boolean isLarge) {
    VersionSource source = new VersionSource(store, null, context.settings().heapBytes(), isLarge);
    try {
      return Optional.of(Objects.requireNonNull(task.run(source)));
    } catch (QueryMemory.LimitExceededException _) {
      return Optional.empty();
    } catch (DamagedRecordException | UncheckedIOException e) {
      return Optional.of(reportDamage("an object", snapshotTid, e));
    }
  }

  private void completeTask(Request request, Message reply) {
    diskReadCount -= DISK_READS_PER_TASK;
    send(request, reply);
    onProgress.run();
  }

  private void sendNextReply(Request request, long deadlineNanos) {
    List<Version> versions = new ArrayList<>();
    for (int size = 0;
        request.hasNext()
            && size < Math.min(REPLY_BYTES, connection.getWindowPool().getMaxReadBytes())
            && canReadDisk()
            && (size == 0 || !hasPassed(deadlineNanos)); ) {
      long oid = request.oids[request.nextIndex++];
      Version version = loadIfResident(oid, request.snapshotTid);
      if (version == null) {
        readDisk(request, oid);
      } else {
        versions.add(version);
        byte[] envelope = version.envelope();
        size += VERSION_HEADER_BYTES + (envelope == null ? 0 : envelope.length);
      }
    }
    if (!versions.isEmpty()) {
      send(request, new Loaded(versions));
    }
  }

  private @Nullable Version loadIfResident(long oid, long snapshotTid) {
    try {
      return store.loadIfResident(oid, snapshotTid);
    } catch (DamagedRecordException | UncheckedIOException _) {
      return null; // The blocking load repairs or reports it.
    }
  }

  private void readDisk(Request request, long oid) {
    diskReadCount++;
    context.counters().diskLoads.increment();
    Scheduler scheduler = connection.getScheduler();
    long startNanos = scheduler.getNanos();
    reads
        .objects()
        .submitRead(
            ObjectStore.MAX_RESIDENT_BYTES,
            () -> readBlocking(request, oid),
            result -> {
              context.counters().diskLoadDelays.recordDelay(scheduler.getNanos() - startNanos);
              completeDiskRead(request, oid, result);
            });
  }

  private DiskResult readBlocking(Request request, long oid) {
    if (estimateLoadBytes(oid, request.snapshotTid) <= connection.getFrameBytes()) {
      return new Reply(loadBlocking(oid, request.snapshotTid));
    }
    VersionParts parts = VersionParts.open(store, oid, request.snapshotTid);
    return parts == null ? new Unreadable() : new LargeVersion(parts);
  }

  private void completeDiskRead(Request request, long oid, DiskResult result) {
    diskReadCount--;
    switch (result) {
      case Reply(Message reply) -> send(request, reply);
      case LargeVersion(VersionParts parts) -> {
        request.largeCount++;
        largeVersions.addVersion(
            request.id,
            parts,
            () -> checkSnapshot(request),
            sent -> endLargeVersion(request, oid, sent));
      }
      case Unreadable _ -> repairVersion(request, oid);
    }
    onProgress.run();
  }

  /** Only a whole load repairs a record, or builds a patched version. */
  private void repairVersion(Request request, long oid) {
    diskReadCount++;
    wholeLoads.add(new WholeLoad(request, oid));
    startWholeLoad();
  }

  /** Its size may be unknown, so it runs alone, and only once the earlier replies can leave. */
  private void startWholeLoad() {
    if (loadingWhole || wholeLoads.isEmpty() || !connection.isWritable(Lane.BULK)) {
      return;
    }
    loadingWhole = true;
    WholeLoad load = wholeLoads.remove();
    reads
        .peers()
        .submitRead(
            Limits.MAX_OBJECT_BYTES,
            () -> new Reply(loadBlocking(load.oid, load.request.snapshotTid)),
            result -> {
              loadingWhole = false;
              completeDiskRead(load.request, load.oid, result);
            });
  }

  private void endLargeVersion(Request request, long oid, boolean sent) {
    if (!sent && checkSnapshot(request)) {
      repairVersion(request, oid);
    } else if (sent) {
      recordAnswers(request, 1);
    }
    request.largeCount--;
    requeueRequest(request);
  }

  private long estimateLoadBytes(long oid, long snapshotTid) {
    try {
      return store.estimateLoadBytes(oid, snapshotTid);
    } catch (DamagedRecordException | UncheckedIOException _) {
      return Limits.MAX_OBJECT_BYTES; // The load repairs or reports it.
    }
  }

  private Message loadBlocking(long oid, long snapshotTid) {
    try {
      return new Loaded(List.of(store.load(oid, snapshotTid)));
    } catch (DamagedRecordException | UncheckedIOException e) {
      return reportDamage("object " + oid, snapshotTid, e);
    }
  }

  private Refused reportDamage(String subject, long snapshotTid, RuntimeException failure) {
    LOG.error("Cannot read {} at TID {}", subject, snapshotTid, failure);
    if (failure instanceof StoreStoppedException) {
      // A repair could not be stored. This server is about to exit, and the client asks again.
      return new Refused(ErrorCode.UNAVAILABLE, String.valueOf(failure.getMessage()));
    }
    context.counters().damagedRecords.increment();
    return new Refused(ErrorCode.DAMAGED_RECORD, "Cannot read " + subject + ": " + failure);
  }

  private void send(Request request, Message reply) {
    if (checkSnapshot(request)) {
      request.refused = reply instanceof Refused;
      connection.send(request.id, reply);
      recordAnswers(request, reply instanceof Loaded loaded ? loaded.versions().size() : 1);
    }
  }

  /** Records the request's latency with the answer for its last OID, or for its task. */
  private void recordAnswers(Request request, int count) {
    request.answeredCount += count;
    if (request.answeredCount >= request.oids.length) {
      context.counters().loadLatency.recordNanos(getNanos() - request.startNanos);
    }
  }

  private long getNanos() {
    return connection.getScheduler().getNanos();
  }

  /**
   * Returns whether what has been read for {@code request} may be sent, and otherwise refuses it.
   * The horizon is checked after the read, which reclamation may have raced with.
   */
  private boolean checkSnapshot(Request request) {
    Refused tooOld =
        request.refused ? null : context.state().get().findSnapshotError(request.snapshotTid);
    if (tooOld != null) {
      request.refused = true;
      connection.send(request.id, tooOld);
    }
    return !request.refused;
  }
}
