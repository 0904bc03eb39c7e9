package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.HistoryPosition;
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
import dev.tidemark.protocol.Message.CommitList;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.ControlHello;
import dev.tidemark.protocol.Message.Done;
import dev.tidemark.protocol.Message.Fetch;
import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.FindCommit;
import dev.tidemark.protocol.Message.FindEpoch;
import dev.tidemark.protocol.Message.FindTid;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.FoundCommit;
import dev.tidemark.protocol.Message.FoundEpoch;
import dev.tidemark.protocol.Message.FoundTid;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Identify;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.KeepAlive;
import dev.tidemark.protocol.Message.ListCommits;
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
import dev.tidemark.protocol.Message.TrimHistory;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.protocol.wire.TaggedFields.Tag;
import java.util.List;

/**
 * Writes a message as its type byte, its fixed fields in declaration order, and its tagged ones.
 */
final class MessageEncoder {

  private MessageEncoder() {}

  static void encode(Message message, FieldWriter out) {
    switch (message) {
      case Load m -> out.putEnum(MessageType.LOAD).putLong(m.snapshotTid()).putLongs(m.oids());
      case Loaded m -> encodeVersions(m.versions(), out.putEnum(MessageType.LOADED));
      case Fetch m ->
          out.putEnum(MessageType.FETCH)
              .putLong(m.snapshotTid())
              .putLongs(m.oids())
              .putInt(m.referenceDepth())
              .putBytes(m.mapReads());
      case Fetched m -> {
        encodeVersions(m.versions(), out.putEnum(MessageType.FETCHED).putLong(m.publishedTid()));
        out.putInt(m.pages().size());
        m.pages().forEach(page -> out.putLong(page.rootOid()).putBytes(page.envelope()));
      }
      case Invalidations m -> encodeInvalidations(m, out.putEnum(MessageType.INVALIDATIONS));
      case Vote m -> encodeVote(m, out.putEnum(MessageType.VOTE));
      case Saved m -> out.putEnum(MessageType.SAVED).putLong(m.tid());
      case Ping m ->
          out.putEnum(MessageType.PING)
              .putLong(m.sendNanos())
              .putLong(m.watermark())
              .putLong(m.oldestSnapshotTid())
              .putBoolean(m.urgent());
      case Pong m -> {
        out.putEnum(MessageType.PONG).putLong(m.sendNanos());
        TaggedFields.putLong(out, Tag.CLAIMED_OID, m.claimedOid(), 0);
        TaggedFields.putStrings(out, Tag.SERVER_ADDRESSES, m.serverAddresses());
      }
      case Hello m -> encodeHello(m, out.putEnum(MessageType.HELLO));
      case ControlHello m ->
          out.putEnum(MessageType.CONTROL_HELLO).putString(m.name()).putNullableUuid(m.clusterId());
      case Welcome m -> {
        out.putEnum(MessageType.WELCOME).putEnum(m.verdict()).putPosition(m.position());
        IdentityCodec.encode(m.identity(), out);
        out.putLong(m.maxSnapshotAgeMillis());
      }
      case Identify _ -> out.putEnum(MessageType.IDENTIFY);
      case Identity m -> {
        IdentityCodec.encode(m, out.putEnum(MessageType.IDENTITY));
        TaggedFields.putLong(out, Tag.SENDER_INDEX, m.senderIndex(), Identity.NO_INDEX);
      }
      case SelectDatabase m -> out.putEnum(MessageType.SELECT_DATABASE).putUuid(m.databaseId());
      case Message.MeasureSize _ -> out.putEnum(MessageType.MEASURE_SIZE);
      case Message.MeasuredSize m ->
          out.putEnum(MessageType.MEASURED_SIZE).putLong(m.objectCount()).putLong(m.sizeBytes());
      case FindEpoch m -> out.putEnum(MessageType.FIND_EPOCH).putLong(m.tid());
      case FoundEpoch m -> out.putEnum(MessageType.FOUND_EPOCH).putNullableUuid(m.epochId());
      case FindTid m -> out.putEnum(MessageType.FIND_TID).putLong(m.minimumTid());
      case FindCommit m -> out.putEnum(MessageType.FIND_COMMIT).putLong(m.tid());
      case FoundCommit m ->
          out.putEnum(MessageType.FOUND_COMMIT)
              .putBoolean(m.retained())
              .putBytes(m.record().getBytes());
      case ListCommits m -> HistoryCodec.encodeRequest(m, out.putEnum(MessageType.LIST_COMMITS));
      case CommitList m -> HistoryCodec.encodeReply(m, out.putEnum(MessageType.COMMIT_LIST));
      case Message.StoreAccessPolicy m ->
          out.putEnum(MessageType.STORE_ACCESS_POLICY)
              .putLong(m.readTid())
              .putBytes(m.policy())
              .putString(m.writer());
      case TrimHistory m -> out.putEnum(MessageType.TRIM_HISTORY).putLong(m.horizonTid());
      case Message.CollectGarbage m ->
          MaintenanceCodec.encodeRequest(m, out.putEnum(MessageType.COLLECT_GARBAGE));
      case Message.GarbageStatus m ->
          MaintenanceCodec.encodeStatus(m, out.putEnum(MessageType.GARBAGE_STATUS));
      case Message.DescribeObjects m ->
          out.putEnum(MessageType.DESCRIBE_OBJECTS).putLong(m.snapshotTid()).putLongs(m.oids());
      case Message.ObjectDescriptions m ->
          MaintenanceCodec.encodeDescriptions(m, out.putEnum(MessageType.OBJECT_DESCRIPTIONS));
      case FoundTid m -> out.putEnum(MessageType.FOUND_TID).putLong(m.tid());
      case Goodbye m -> out.putEnum(MessageType.GOODBYE).putEnum(m.code()).putString(m.reason());
      case ChangeSummary m ->
          out.putEnum(MessageType.CHANGE_SUMMARY)
              .putLong(m.previousTid())
              .putLong(m.lastTid())
              .putUuid(m.epochId())
              .putBytes(m.oids())
              .putBoolean(m.last());
      case Message.Degraded _ -> out.putEnum(MessageType.DEGRADED);
      case KeepAlive _ -> out.putEnum(MessageType.KEEP_ALIVE);
      case Message.ReadReport m ->
          out.putEnum(MessageType.READ_REPORT)
              .putLongs(m.oids())
              .putInt(m.readCount())
              .putLong(m.retentionBytes())
              .putInt(m.preloadedBytes())
              .putBoolean(m.preloading());
      case Message.PopularOids m ->
          out.putEnum(MessageType.POPULAR_OIDS).putLongs(m.oids()).putBoolean(m.more());
      case Audit m ->
          out.putEnum(MessageType.AUDIT)
              .putLong(m.snapshotTid())
              .putLongs(m.oids())
              .putLongs(m.startTids())
              .putInts(m.checksums());
      case ListOids m ->
          out.putEnum(MessageType.LIST_OIDS)
              .putLong(m.snapshotTid())
              .putLong(m.firstOid())
              .putLong(m.endOid());
      case OidList m -> out.putEnum(MessageType.OID_LIST).putLongs(m.oids()).putLong(m.endOid());
      case AuditResult m -> out.putEnum(MessageType.AUDIT_RESULT).putLongs(m.mismatchedOids());
      case ReadChanges m -> out.putEnum(MessageType.READ_CHANGES).putLong(m.afterTid());
      case Changes m -> encodeInvalidations(m.batch(), out.putEnum(MessageType.CHANGES));
      case Finish m -> {
        out.putEnum(MessageType.FINISH).putCommitId(m.commitId());
        TaggedFields.putLong(out, Tag.CLIENT_MICROS, m.clientMicros(), 0);
      }
      case RenewVote m -> {
        out.putEnum(MessageType.RENEW_VOTE).putCommitId(m.commitId());
        TaggedFields.putLong(out, Tag.OVERDUE, m.overdue() ? 1 : 0, 0);
      }
      case Abort m -> out.putEnum(MessageType.ABORT).putCommitId(m.commitId());
      case QueryOutcome m -> out.putEnum(MessageType.QUERY_OUTCOME).putCommitId(m.commitId());
      case Reserve m -> {
        out.putEnum(MessageType.RESERVE).putLong(m.reservationId()).putLong(m.snapshotTid());
        out.putLongs(m.writtenOids()).putLongs(m.checkedOids()).putLongs(m.deletedOids());
        encodeWrites(m.mapWrites(), out);
        out.putLong(m.clientId()).putBoolean(m.batch());
      }
      case RenewReservation m ->
          out.putEnum(MessageType.RENEW_RESERVATION).putLong(m.reservationId());
      case Reserved m ->
          out.putEnum(MessageType.RESERVED)
              .putLong(m.periodMillis())
              .putLongs(m.changedOids())
              .putLong(m.requiredTid());
      case AllocateOids m ->
          out.putEnum(MessageType.ALLOCATE_OIDS)
              .putInt(m.count())
              .putLong(m.minimumOid())
              .putLong(m.clientId());
      case Barrier m -> {
        out.putEnum(MessageType.BARRIER)
            .putInt(m.memberId())
            .putLong(m.nonce())
            .putLong(m.oldestSnapshotTid())
            .putLong(m.availableBytes())
            .putLong(m.heapBytes())
            .putLong(m.wallMicros())
            .putLong(m.clusterMicros());
        TaggedFields.putLong(out, Tag.MAX_FORMAT_LEVEL, m.maxFormatLevel(), 0);
        TaggedFields.putLong(out, Tag.NEEDS_SHORTER_HISTORY, m.needsShorterHistory() ? 1 : 0, 0);
      }
      case BarrierProposed m -> {
        out.putEnum(MessageType.BARRIER_PROPOSED).putLong(m.clusterMicros());
        TaggedFields.putLong(out, Tag.HORIZON_TID, m.horizonTid(), 0);
      }
      case Voted m -> out.putEnum(MessageType.VOTED).putLong(m.timeoutMillis());
      case Conflict m -> {
        out.putEnum(MessageType.CONFLICT)
            .putLongs(m.oids())
            .putLongs(m.currentTids())
            .putBoolean(m.cacheFault())
            .putLong(m.requiredTid());
        out.putInt(m.keys().size());
        m.keys().forEach(key -> out.putLong(key.rootOid()).putBytes(key.key()));
        TaggedFields.putLong(out, Tag.CONTENDED, m.contended() ? 1 : 0, 0);
      }
      case Refused m ->
          out.putEnum(MessageType.REFUSED)
              .putEnum(m.code())
              .putString(m.reason())
              .putInt(m.retryAfterMillis());
      case Message.ApplyProgress m ->
          out.putEnum(MessageType.APPLY_PROGRESS)
              .putInt(m.memberId())
              .putLong(m.term())
              .putLong(m.entryCount())
              .putLong(m.busyNanos())
              .putBoolean(m.serving());
      case OutcomeUnknown _ -> out.putEnum(MessageType.OUTCOME_UNKNOWN);
      case OidBlock m ->
          out.putEnum(MessageType.OID_BLOCK)
              .putLong(m.firstOid())
              .putInt(m.count())
              .putLong(m.waitMillis());
      case Done m -> out.putEnum(MessageType.DONE).putLong(m.requiredTid());
      case AdminRequest m ->
          out.putEnum(MessageType.ADMIN_REQUEST).putString(m.command()).putBytes(m.body());
      case AdminReply m -> out.putEnum(MessageType.ADMIN_REPLY).putBytes(m.body());
    }
  }

  private static void encodeHello(Hello hello, FieldWriter out) {
    HistoryPosition position = hello.position();
    out.putString(hello.clientName()).putBoolean(position != null);
    if (position != null) {
      out.putPosition(position);
    }
    out.putString(hello.site());
    TaggedFields.putString(out, Tag.PRODUCT_VERSION, hello.productVersion());
    TaggedFields.putPosition(out, Tag.REQUIRED_POSITION, hello.requiredPosition());
    TaggedFields.putLong(out, Tag.PREFERRED_SERVER, hello.preferredServer() ? 1 : 0, 0);
  }

  private static void encodeInvalidations(Invalidations batch, FieldWriter out) {
    out.putLong(batch.previousTid()).putLong(batch.lastTid()).putBytes(batch.records());
  }

  private static void encodeVersions(List<Version> versions, FieldWriter out) {
    out.putInt(versions.size());
    for (Version version : versions) {
      out.putLong(version.oid()).putLong(version.startTid()).putLong(version.endTid());
      out.putBytes(version.envelope());
    }
  }

  private static void encodeWrites(List<Write> writes, FieldWriter out) {
    out.putInt(writes.size());
    for (Write write : writes) {
      out.putLong(write.oid()).putLong(write.readTid()).putBytes(write.envelope());
    }
  }

  private static void encodeVote(Vote vote, FieldWriter out) {
    encodeWrites(vote.writes(), out.putCommitId(vote.commitId()).putLong(vote.snapshotTid()));
    out.putLongs(vote.checkedOids()).putLongs(vote.checkedTids());
    out.putLongs(vote.addedReferences()).putBoolean(vote.danglingAllowed());
    out.putLongs(vote.protectedOids());
    out.putString(vote.clientName()).putString(vote.label()).putBytes(vote.metadata());
    out.putLong(vote.reservationId()).putBoolean(vote.batch()).putBoolean(vote.finish());
    out.putLongs(vote.undoneTids());
    TaggedFields.putLong(out, Tag.CLIENT_MICROS, vote.clientMicros(), 0);
    TaggedFields.putLong(out, Tag.LOGGED_LOCKS_ID, vote.loggedLocksId(), 0);
    if (!vote.writer().isEmpty()) {
      TaggedFields.putString(out, Tag.WRITER, vote.writer());
    }
    if (!vote.writerKeyId().isEmpty()) {
      TaggedFields.putString(out, Tag.WRITER_KEY_ID, vote.writerKeyId());
    }
  }
}
