package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.protocol.MapKey;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Abort;
import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Audit;
import dev.tidemark.protocol.Message.AuditResult;
import dev.tidemark.protocol.Message.Barrier;
import dev.tidemark.protocol.Message.BarrierProposed;
import dev.tidemark.protocol.Message.ChangeSummary;
import dev.tidemark.protocol.Message.Changes;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.ControlHello;
import dev.tidemark.protocol.Message.Done;
import dev.tidemark.protocol.Message.Fetch;
import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.FindEpoch;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.FoundEpoch;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.KeepAlive;
import dev.tidemark.protocol.Message.ListOids;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Message.OidBlock;
import dev.tidemark.protocol.Message.OidList;
import dev.tidemark.protocol.Message.OutcomeUnknown;
import dev.tidemark.protocol.Message.Ping;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.Message.QueryOutcome;
import dev.tidemark.protocol.Message.ReadChanges;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.RenewReservation;
import dev.tidemark.protocol.Message.RenewVote;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Reserved;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.SelectDatabase;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.protocol.ObjectDescription;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.OidRange;
import dev.tidemark.protocol.RetiredServer;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/** One or more instances of every message type. */
public final class SampleMessages {
  private SampleMessages() {}

  public static List<Message> createAll() {
    UUID epochId = new UUID(3, -4);
    ClusterIdentity.Ancestor ancestor =
        new ClusterIdentity.Ancestor(new UUID(5, 6), 7, 8, new OidRange(9, 10));
    Message.Identity identity =
        new Message.Identity(
            new ClusterIdentity(new UUID(1, 2), epochId, List.of(ancestor)),
            true,
            List.of("a:1", "b:2"));
    HistoryPosition position = new HistoryPosition(new UUID(1, 2), epochId, 5);
    CommitId commitId = new CommitId(6, -7, 8);
    long[] oids = {1, 2, Limits.MAX_OID};
    long[] tids = {9, 10, 11};
    byte[] bytes = {1, -2, 3};
    Invalidations batch = new Invalidations(1, 2, InvalidationRecords.encodeCommit(2, oids));
    return List.of(
        new Hello("cliënt", position),
        new Hello("", null),
        new Hello("site", null, "north", "0.4.0", null, false),
        new Hello(
            "required",
            null,
            "",
            "0.5.0",
            new HistoryPosition(new UUID(1, 2), new UUID(3, 4), 5),
            true),
        new ControlHello("operator", null),
        new ControlHello("operator", epochId),
        new Message.Identify(),
        identity,
        new Message.FindTid(3),
        new Message.FoundTid(4),
        new Message.FindCommit(5),
        new Message.FoundCommit(true, CommitRecord.EMPTY.withLabel("label")),
        new Message.ListCommits(
            1, 2, 3, new CommitFilter("label", null, "client", oids, bytes, true)),
        new Message.CommitList(
            1, 2, List.of(new LoggedCommit(bytes, CommitRecord.EMPTY.withWriter("writer")))),
        new Message.TrimHistory(1),
        new Message.StoreAccessPolicy(1, bytes, "writer"),
        new Message.CollectGarbage(1, new GarbageOptions(2, true, false)),
        new Message.GarbageStatus(
            new GarbageReport(GarbageReport.Phase.SWEEPING, 1, 2, 3, 4, 5, 6), 7),
        new Message.DescribeObjects(1, new long[] {2, 3}),
        new Message.ObjectDescriptions(List.of(new ObjectDescription(1, 2, ObjectKind.BLOB, 3))),
        new Welcome(Verdict.DIVERGED, position, identity, Duration.ofHours(6).toMillis()),
        new Goodbye(ErrorCode.OVERLOADED, "reason"),
        batch,
        new ChangeSummary(1, 2, epochId, bytes, true),
        new Ping(-1, 2, 3, true),
        new Pong(-4),
        new Pong(-4, 5, List.of()),
        new Pong(-4, 5, List.of("db1:7400", "[::1]:7400")),
        new KeepAlive(),
        new Message.Degraded(),
        new Load(1, oids),
        new Loaded(List.of(new Version(1, 2, 3, bytes), new Version(4, 0, Version.OPEN, null))),
        new Audit(1, oids, tids, new int[] {-1, 0, 1}),
        new AuditResult(oids),
        new Fetch(1, oids, 2, bytes),
        new Fetched(1, List.of(new Version(1, 2, 3, bytes)), List.of(new Fetched.Page(4, bytes))),
        new ListOids(1, 2, 3),
        new OidList(new long[] {2}, 3),
        new ReadChanges(1),
        new Changes(batch),
        new Vote(
            commitId,
            1,
            List.of(new Write(1, Write.CREATE, bytes), new Write(2, 3, null)),
            oids,
            tids,
            oids,
            false,
            oids,
            "client",
            "label",
            bytes,
            4,
            true,
            true,
            tids,
            5,
            "writer"),
        new Finish(commitId, 1),
        new RenewVote(commitId),
        new RenewVote(commitId, true),
        new Abort(commitId),
        new QueryOutcome(commitId),
        new Reserve(1, 2, oids, oids, oids, List.of(new Write(3, 0, new byte[4])), 5, true),
        new Reserved(1, oids, 2),
        new RenewReservation(1),
        new AllocateOids(1, 2, 3),
        new OidBlock(1, 2, 3),
        new SelectDatabase(new UUID(1, 2)),
        new Message.MeasureSize(),
        new Message.MeasuredSize(1, 2),
        new FindEpoch(1),
        new FoundEpoch(new UUID(1, 2)),
        new FoundEpoch(null),
        new Message.ReadReport(new long[] {1, 2, -1}, 3, 4, 5, true),
        new Message.PopularOids(new long[] {1, 2}, true),
        new Identity(
            ClusterIdentity.createInitial(new UUID(1, 2)),
            false,
            List.of("a:1"),
            List.of(new RetiredServer(new UUID(3, 4), "b:1")),
            "north",
            0),
        new Barrier(1, 2, 3, 4, 5, 6, 7, 8, true),
        new BarrierProposed(7, 8),
        new Voted(2000),
        new Saved(1),
        new Conflict(oids, tids, true, 12, List.of(new MapKey(5, new byte[] {1, 2})), true),
        new Refused(ErrorCode.DISK_FULL, "reason", 7),
        new Message.ApplyProgress(1, 2, 3, 4, true),
        new OutcomeUnknown(),
        new OidBlock(1, 2),
        new Done(1),
        new AdminRequest("status", bytes),
        new AdminReply(bytes));
  }
}
