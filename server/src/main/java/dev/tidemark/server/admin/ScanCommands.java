package dev.tidemark.server.admin;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.replica.AdminCommands;
import dev.tidemark.server.replica.Replica;
import dev.tidemark.server.state.ImportGuard;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.transport.control.ControlException;
import dev.tidemark.transport.tls.Role;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the commands with which {@code verify}, {@code export} and {@code usage} scan the store.
 * Thread-safe.
 */
final class ScanCommands {
  /** A scan holds up to 4 MiB of heap, and usually a tenth of that. */
  private static final long HEAP_BYTES_PER_SCAN = 64 << 20;

  private static final int MAX_SCAN_COUNT = 32;

  private final Supplier<Replica> replica;
  private final Lock largeObjectLock = new ReentrantLock();
  private final Semaphore scanPermits =
      new Semaphore(
          Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SCAN, 1, MAX_SCAN_COUNT),
          true);

  ScanCommands(Supplier<Replica> replica) {
    this.replica = replica;
  }

  void registerCommands(AdminCommands commands) {
    commands.register(RangeVerifier.PLAN_COMMAND, Role.ADMIN, this::planRanges);
    commands.register(RangeVerifier.COMMAND, Role.ADMIN, this::verifyRange);
    commands.register(ExportPages.PLAN_COMMAND, Role.READ, this::planPart);
    commands.register(ExportPages.COMMAND, Role.READ, ExportPages.MEMORY_BYTES, this::readPage);
    commands.register(UsagePages.COMMAND, Role.READ, UsagePages.MEMORY_BYTES, this::measureUsage);
  }

  private byte[] measureUsage(byte[] body) {
    UsagePages.Request request = Json.decode(body, UsagePages.Request.class);
    return Json.encode(
        UsagePages.answerRequest(replica.get().getStore(), request, largeObjectLock));
  }

  private byte[] planRanges(byte[] body) {
    RangeVerifier.PlanRequest request = Json.decode(body, RangeVerifier.PlanRequest.class);
    checkRange(request.firstOid(), request.endOid());
    return Json.encode(RangeVerifier.planRanges(replica.get().getStore(), request));
  }

  private byte[] verifyRange(byte[] body) throws InterruptedException {
    RangeVerifier.Request request = Json.decode(body, RangeVerifier.Request.class);
    checkRange(request.firstOid(), request.endOid());
    Replica current = replica.get();
    return scanSnapshot(
        current,
        request.snapshotTid(),
        store ->
            Json.encode(
                new RangeVerifier(store, request, largeObjectLock)
                    .verifyRange(current.getJobThrottle()::acquireBytes)));
  }

  private byte[] planPart(byte[] body) {
    RangeVerifier.PlanRequest request = Json.decode(body, RangeVerifier.PlanRequest.class);
    checkRange(request.firstOid(), request.endOid());
    return Json.encode(
        ExportPages.planPart(replica.get().getStore(), request.firstOid(), request.endOid()));
  }

  private byte[] readPage(byte[] body) throws InterruptedException {
    ExportPages.Request request = Json.decode(body, ExportPages.Request.class);
    checkRange(request.firstOid(), request.endOid());
    Replica current = replica.get();
    long tid = request.position().tid();
    byte[] page =
        scanSnapshot(
            current,
            tid,
            store ->
                ExportPages.answerRequest(store, request, current.getJobThrottle()::acquireBytes));
    ReplicatedState state = current.getCore().getState();
    HistoryCommands.checkHistory(state, request.position());
    throwIfRefused(ImportGuard.findSnapshotRefusal(tid, current.getStore(), state));
    return page;
  }

  private byte[] scanSnapshot(Replica current, long snapshotTid, Function<ObjectStore, byte[]> scan)
      throws InterruptedException {
    HistoryCommands.awaitTid(current.getCore(), snapshotTid);
    scanPermits.acquire();
    try {
      byte[] reply = scan.apply(current.getStore());
      // The horizon is checked after the reads, which reclamation may have raced with.
      throwIfRefused(current.getCore().getState().findSnapshotError(snapshotTid));
      return reply;
    } finally {
      scanPermits.release();
    }
  }

  private static void throwIfRefused(@Nullable Refused refusal) {
    if (refusal != null) {
      throw new ControlException(refusal.code(), refusal.reason());
    }
  }

  private static void checkRange(long firstOid, long endOid) {
    if (firstOid < 0 || endOid < firstOid) {
      throw new ControlException(
          ErrorCode.INVALID_REQUEST, "[%s, %s) is not a range of OIDs".formatted(firstOid, endOid));
    }
  }
}
