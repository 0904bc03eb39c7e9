package dev.tidemark.server.session;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.transport.Connection;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers one connection's loads. Small resident objects are read on the connection's scheduler,
 * which owns this queue, and the others on the load executor. Loads share no lock with commits, and
 * a reply may follow a later commit's invalidation; the client accounts for that (I3).
 *
 * <p>Objects are read only while the socket accepts replies, so unsent bytes stay bounded. A large
 * version is measured first, and read once it has {@link ReplyMemory}.
 */
final class LoadQueue {
  private static final Logger LOG = LoggerFactory.getLogger(LoadQueue.class);
  private static final int REPLY_BYTES = 32 << 10;
  private static final int MAX_DISK_READS = 16;
  private static final int MAX_QUEUED_OIDS = 4 * Limits.MAX_REQUEST_OIDS;

  private static final class Request {
    final long id;
    final Load load;
    int nextIndex;
    boolean refused;

    Request(long id, Load load) {
      this.id = id;
      this.load = load;
    }

    boolean hasNext() {
      return !refused && nextIndex < load.oids().length;
    }
  }

  /** A disk read that has found its version to be large. */
  private record LargeRead(Request request, long oid, long versionBytes) {}

  private final Connection connection;
  private final SessionContext context;
  private final ObjectStore store;
  private final LoadSlicer slicer;
  private final Runnable onProgress;
  private final Queue<Request> requests = new ArrayDeque<>();
  private final Queue<LargeRead> readsAwaitingMemory = new ArrayDeque<>();
  private final ReplyMemory memory;
  private int queuedOidCount;
  private int diskReadCount;
  private boolean sliceScheduled;
  private long nextSliceNanos = LoadSlicer.MIN_SLICE_NANOS;

  LoadQueue(Connection connection, SessionContext context, LoadSlicer slicer, Runnable onProgress) {
    this.connection = connection;
    this.context = context;
    this.store = context.environment().store();
    this.slicer = slicer;
    this.onProgress = onProgress;
    this.memory = new ReplyMemory(connection, context.replyBudget(), onProgress);
  }

  /** Returns what is wrong with a request for {@code oids}, or null. */
  static @Nullable Refused findError(long snapshotTid, long[] oids, long maxTid) {
    if (snapshotTid > maxTid) {
      return new Refused(
          ErrorCode.INVALID_REQUEST, "Snapshot " + snapshotTid + " is above TID " + maxTid);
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

  /** Queues a load whose snapshot may be at most {@code maxTid}. */
  void add(long requestId, Load load, long maxTid) {
    Refused error = findError(load.snapshotTid(), load.oids(), maxTid);
    if (error != null) {
      connection.send(requestId, error);
      return;
    }
    requests.add(new Request(requestId, load));
    queuedOidCount += load.oids().length;
    context.counters().loads.add(load.oids().length);
  }

  boolean isFull() {
    return queuedOidCount > MAX_QUEUED_OIDS;
  }

  /** Answers as much as the socket and one time slice allow. The caller flushes. */
  void advance() {
    memory.releaseIfSent();
    startLargeReads();
    long deadlineNanos = connection.getScheduler().getNanos() + nextSliceNanos;
    nextSliceNanos = LoadSlicer.MIN_SLICE_NANOS;
    while (!requests.isEmpty() && diskReadCount < MAX_DISK_READS && connection.isWritable()) {
      if (hasPassed(deadlineNanos)) {
        scheduleNextSlice();
        return;
      }
      Request request = requests.element();
      sendNextReply(request, deadlineNanos);
      if (!request.hasNext()) {
        requests.remove();
        queuedOidCount -= request.load.oids().length;
      } else {
        // Requests take turns, so a single load waits for one reply of each batch, not for all.
        requests.add(requests.remove());
      }
    }
  }

  void close() {
    memory.release();
  }

  private boolean hasPassed(long deadlineNanos) {
    return connection.getScheduler().getNanos() - deadlineNanos >= 0;
  }

  private void scheduleNextSlice() {
    if (!sliceScheduled) {
      sliceScheduled = true;
      slicer.scheduleSlice(
          sliceNanos -> {
            sliceScheduled = false;
            nextSliceNanos = sliceNanos;
            onProgress.run();
          });
    }
  }

  private void sendNextReply(Request request, long deadlineNanos) {
    List<Version> versions = new ArrayList<>();
    for (int size = 0;
        request.hasNext()
            && size < REPLY_BYTES
            && diskReadCount < MAX_DISK_READS
            && !hasPassed(deadlineNanos); ) {
      long oid = request.load.oids()[request.nextIndex++];
      Version version = loadIfResident(oid, request.load.snapshotTid());
      if (version == null) {
        readDisk(request, oid);
      } else {
        versions.add(version);
        byte[] envelope = version.envelope();
        size += envelope == null ? 0 : envelope.length;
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
    context
        .loadExecutor()
        .execute(
            () -> {
              long versionBytes = estimateLoadBytes(oid, request.load.snapshotTid());
              if (versionBytes <= ReplyMemory.UNCOUNTED_BYTES) {
                readVersion(request, oid, false);
              } else {
                LargeRead read = new LargeRead(request, oid, versionBytes);
                connection.getScheduler().execute(() -> awaitMemory(read));
              }
            });
  }

  private long estimateLoadBytes(long oid, long snapshotTid) {
    try {
      return store.estimateLoadBytes(oid, snapshotTid);
    } catch (DamagedRecordException | UncheckedIOException _) {
      return Limits.MAX_OBJECT_BYTES; // The load repairs or reports it.
    }
  }

  private void awaitMemory(LargeRead read) {
    readsAwaitingMemory.add(read);
    onProgress.run();
  }

  private void startLargeReads() {
    while (!readsAwaitingMemory.isEmpty()
        && connection.isWritable()
        && memory.tryBeginRead(readsAwaitingMemory.element().versionBytes())) {
      LargeRead read = readsAwaitingMemory.remove();
      context.loadExecutor().execute(() -> readVersion(read.request(), read.oid(), true));
    }
  }

  /** Runs on the load executor. */
  private void readVersion(Request request, long oid, boolean large) {
    Message reply = loadBlocking(oid, request.load.snapshotTid());
    connection.getScheduler().execute(() -> completeDiskRead(request, reply, large));
  }

  private Message loadBlocking(long oid, long snapshotTid) {
    try {
      return new Loaded(List.of(store.load(oid, snapshotTid)));
    } catch (DamagedRecordException | UncheckedIOException e) {
      LOG.error("Cannot read object {} at TID {}", oid, snapshotTid, e);
      context.counters().damagedRecords.increment();
      return new Refused(ErrorCode.DAMAGED_RECORD, "Cannot read object " + oid + ": " + e);
    }
  }

  private void completeDiskRead(Request request, Message reply, boolean large) {
    diskReadCount--;
    if (large) {
      memory.endRead();
    }
    send(request, reply);
    onProgress.run();
  }

  /** The horizon is checked after the read, which reclamation may have raced with. */
  private void send(Request request, Message reply) {
    if (request.refused) {
      return;
    }
    Refused tooOld = context.state().get().findSnapshotError(request.load.snapshotTid());
    Message message = tooOld == null ? reply : tooOld;
    request.refused = message instanceof Refused;
    connection.send(request.id, message);
  }
}
