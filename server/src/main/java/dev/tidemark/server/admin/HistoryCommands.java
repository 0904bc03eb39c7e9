package dev.tidemark.server.admin;

import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message.ListCommits;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.wire.MessageCodec;
import dev.tidemark.server.ServerCore;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.copy.PeerBackedChangeLog;
import dev.tidemark.server.replica.AdminCommands;
import dev.tidemark.server.replica.Replica;
import dev.tidemark.server.session.CommitSearch;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import dev.tidemark.transport.tls.Role;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the commands with which backups and exports follow one history. */
public final class HistoryCommands {
  private static final String LOCATE = "history.locate";

  /** What a page of commits usually takes at most. Its actual size counts once it is read. */
  private static final int PAGE_MEMORY_BYTES = 8 << 20;

  /**
   * Asks for the position of {@code tid}.
   *
   * @param earlier a position that must belong to the same history, or null
   * @param ageMillis the age for {@link Location#agedTid}
   */
  record Request(@Nullable HistoryPosition earlier, long tid, long ageMillis) {}

  /**
   * The position of a TID, and the answering server's horizon and next OID.
   *
   * @param agedTid a TID that had been applied at least the request's {@code ageMillis} ago, or 0.
   *     Null from a server of release 0.4
   */
  public record Location(
      HistoryPosition position, long horizonTid, long nextOid, @Nullable Long agedTid) {}

  private HistoryCommands() {}

  public static void register(AdminCommands commands, Supplier<Replica> replica) {
    commands.register(
        PeerBackedChangeLog.COMMAND,
        Role.SERVER,
        body -> {
          PeerBackedChangeLog.Request request =
              Json.decode(body, PeerBackedChangeLog.Request.class);
          Replica current = replica.get();
          awaitTid(current.getCore(), request.lastTid());
          return Json.encode(current.getChangeLog().findCommit(request.commitId()));
        });
    commands.register(
        PeerBackedChangeLog.BATCH_COMMAND,
        Role.SERVER,
        body -> {
          PeerBackedChangeLog.BatchRequest request =
              Json.decode(body, PeerBackedChangeLog.BatchRequest.class);
          Replica current = replica.get();
          long appliedTid = awaitTid(current.getCore(), request.afterTid() + 1).getLastTid();
          long maxTid = Math.min(request.maxTid(), appliedTid);
          return Json.encode(
              new PeerBackedChangeLog.BatchReply(
                  current.getChangeLog().read(request.afterTid(), maxTid, request.maxBytes())));
        });
    commands.register(
        PeerBackedChangeLog.RECORD_COMMAND,
        Role.SERVER,
        body -> {
          long tid = Json.decode(body, PeerBackedChangeLog.BatchRequest.class).maxTid();
          Replica current = replica.get();
          awaitTid(current.getCore(), tid);
          CommitRecord record = current.getChangeLog().findRecord(tid);
          return Json.encode(
              new PeerBackedChangeLog.RecordReply(record == null ? null : record.getBytes()));
        });
    commands.register(
        PeerBackedChangeLog.LIST_COMMAND,
        Role.SERVER,
        PAGE_MEMORY_BYTES,
        body -> {
          ListCommits request = Json.decode(body, ListCommits.class);
          Replica current = replica.get();
          awaitTid(current.getCore(), request.maxTid());
          return MessageCodec.encode(CommitSearch.listCommits(current.getChangeLog(), request));
        });
    commands.register(
        LOCATE,
        Role.READ,
        body -> Json.encode(answer(replica.get().getCore(), Json.decode(body, Request.class))));
    commands.register(
        CommitPages.COMMAND,
        Role.ADMIN,
        PAGE_MEMORY_BYTES,
        body -> {
          CommitPages.Request request = Json.decode(body, CommitPages.Request.class);
          Replica current = replica.get();
          checkHistory(awaitTid(current.getCore(), request.lastTid()), request.earlier());
          return CommitPages.answerRequest(current, request);
        });
    commands.register(
        EnvelopeParts.COMMAND,
        Role.ADMIN,
        EnvelopeParts.PART_BYTES,
        body ->
            EnvelopeParts.answerRequest(
                replica.get(), Json.decode(body, EnvelopeParts.Request.class)));
    commands.register(
        CommitListing.COMMAND,
        Role.READ,
        PAGE_MEMORY_BYTES,
        body -> {
          CommitListing.Request request = Json.decode(body, CommitListing.Request.class);
          Replica current = replica.get();
          awaitTid(current.getCore(), request.maxTid());
          return Json.encode(
              CommitListing.answerRequest(
                  current.getChangeLog(),
                  Math.max(
                      current.getCore().getExpiredChangesTid(),
                      current.getCore().getState().getFirstTid()),
                  request));
        });
    commands.register(
        NodeRepair.COMMAND,
        Role.ADMIN,
        PAGE_MEMORY_BYTES,
        body -> {
          NodeRepair.repairNodes(replica.get().getMirroredStore(), Json.decode(body, long[].class));
          return new byte[0];
        });
    new ScanCommands(replica).registerCommands(commands);
  }

  /**
   * Locates {@code tid} on {@code server}.
   *
   * @throws ControlException with {@code INVALID_REQUEST} if {@code earlier} is of another history
   */
  public static Location locate(ControlClient server, @Nullable HistoryPosition earlier, long tid) {
    return sendRequest(server, new Request(earlier, tid, /* ageMillis= */ 0));
  }

  /**
   * Returns a TID that had been applied at least {@code age} ago by the servers' monotonic clocks,
   * or 0. It is empty if {@code server} runs release 0.4.
   *
   * @param appliedTid a TID that {@code server} must have applied
   */
  public static OptionalLong findTidBefore(ControlClient server, long appliedTid, Duration age) {
    Request request = new Request(null, appliedTid, TimeUnit.MILLISECONDS.convert(age));
    Long agedTid = sendRequest(server, request).agedTid();
    return agedTid == null ? OptionalLong.empty() : OptionalLong.of(agedTid);
  }

  private static Location sendRequest(ControlClient server, Request request) {
    return Json.decode(server.runCommand(LOCATE, Json.encode(request)), Location.class);
  }

  private static Location answer(ServerCore core, Request request) throws InterruptedException {
    ReplicatedState state = awaitTid(core, request.tid());
    checkHistory(state, request.earlier());
    return new Location(
        state.getHistoryPosition(request.tid()),
        state.getHorizonTid(),
        state.getNextOid(),
        state.getTimeline().getTidBefore(Duration.ofMillis(request.ageMillis())));
  }

  static void checkHistory(ReplicatedState state, @Nullable HistoryPosition earlier) {
    // Increments have neither the identity nor the skipped OIDs of a cluster recovered in place.
    if (earlier != null
        && (state.verifyCache(earlier) != Verdict.RESUME
            || earlier.tid() < state.getRestoredTid())) {
      throw new ControlException(
          ErrorCode.INVALID_REQUEST,
          "The directory holds another database, or a history that a restore has abandoned or a recovery has forked");
    }
  }

  /** The caller learned {@code tid} from a server that may be a moment ahead of this one. */
  static ReplicatedState awaitTid(ServerCore core, long tid) throws InterruptedException {
    for (int attempt = 0; attempt < 200; attempt++) {
      ReplicatedState state = core.getState();
      if (state.getLastTid() >= tid) {
        return state;
      }
      Thread.sleep(10);
    }
    throw new ControlException(ErrorCode.UNAVAILABLE, "This server has not applied TID " + tid);
  }
}
