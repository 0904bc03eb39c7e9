package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Limits;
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
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.protocol.wire.TaggedFields.Tag;
import java.util.ArrayList;
import java.util.List;

/**
 * The inverse of {@link MessageEncoder}. It checks structure only; whether values make sense is for
 * the session to decide, which can refuse one request without closing the connection.
 */
final class MessageDecoder {
  private static final MessageType[] TYPES = MessageType.values();
  private static final ErrorCode[] ERROR_CODES = ErrorCode.values();
  private static final Verdict[] VERDICTS = Verdict.values();

  /** Above the stated limit, so that a commit just over it is refused with the limit's name. */
  private static final int MAX_FETCH_BYTES = 1 << 20;

  private static final int MAX_ELEMENTS = 2 * Limits.MAX_COMMIT_OBJECTS;

  private MessageDecoder() {}

  static MessageType decodeType(FieldReader in) {
    return in.getEnum(TYPES);
  }

  /** Decodes the rest of {@code in}. */
  static Message decode(MessageType type, FieldReader in) {
    Message message = decodeFields(type, in);
    // Skips the tagged fields of a message for which this release knows none.
    var _ = TaggedFields.read(in);
    return message;
  }

  private static Message decodeFields(MessageType type, FieldReader in) {
    return switch (type) {
      case GOODBYE -> new Goodbye(in.getEnum(ERROR_CODES), in.getString());

      case HELLO -> decodeHello(in);
      case CONTROL_HELLO -> new ControlHello(in.getString(), in.getNullableUuid());
      case WELCOME ->
          new Welcome(
              in.getEnum(VERDICTS), in.getPosition(), IdentityCodec.decode(in), in.getLong());
      case IDENTIFY -> new Identify();
      case IDENTITY -> decodeIdentity(in);
      case SELECT_DATABASE -> new SelectDatabase(in.getUuid());
      case MEASURE_SIZE -> new Message.MeasureSize();
      case MEASURED_SIZE -> new Message.MeasuredSize(in.getLong(), in.getLong());
      case FIND_EPOCH -> new FindEpoch(in.getLong());
      case FOUND_EPOCH -> new FoundEpoch(in.getNullableUuid());
      case FIND_TID -> new FindTid(in.getLong());
      case FIND_COMMIT -> new FindCommit(in.getLong());
      case FOUND_COMMIT -> new FoundCommit(in.getBoolean(), CommitRecord.wrapBytes(in.getBytes()));
      case LIST_COMMITS -> HistoryCodec.decodeRequest(in);
      case COMMIT_LIST -> HistoryCodec.decodeReply(in);
      case STORE_ACCESS_POLICY ->
          new Message.StoreAccessPolicy(
              in.getLong(),
              in.getBytes(Message.StoreAccessPolicy.MAX_POLICY_BYTES),
              in.getString());
      case TRIM_HISTORY -> new TrimHistory(in.getLong());
      case COLLECT_GARBAGE -> MaintenanceCodec.decodeRequest(in);
      case GARBAGE_STATUS -> MaintenanceCodec.decodeStatus(in);
      case DESCRIBE_OBJECTS ->
          new Message.DescribeObjects(in.getLong(), in.getLongs(Message.DescribeObjects.MAX_OIDS));
      case OBJECT_DESCRIPTIONS -> MaintenanceCodec.decodeDescriptions(in);
      case FOUND_TID -> new FoundTid(in.getLong());
      case INVALIDATIONS -> decodeInvalidations(in);
      case CHANGE_SUMMARY ->
          new ChangeSummary(
              in.getLong(), in.getLong(), in.getUuid(), in.getBytes(), in.getBoolean());
      case PING -> new Ping(in.getLong(), in.getLong(), in.getLong(), in.getBoolean());
      case PONG -> decodePong(in);
      case DEGRADED -> new Message.Degraded();
      case KEEP_ALIVE -> new KeepAlive();
      case LOAD -> new Load(in.getLong(), in.getLongs(MAX_ELEMENTS));
      case LOADED -> new Loaded(decodeVersions(in));
      case FETCH ->
          new Fetch(
              in.getLong(), in.getLongs(MAX_ELEMENTS), in.getInt(), in.getBytes(MAX_FETCH_BYTES));
      case FETCHED -> new Fetched(in.getLong(), decodeVersions(in), decodePages(in));
      case READ_REPORT ->
          new Message.ReadReport(
              in.getLongs(Message.ReadReport.MAX_OIDS),
              in.getInt(),
              in.getLong(),
              in.getInt(),
              in.getBoolean());
      case POPULAR_OIDS -> new Message.PopularOids(in.getLongs(MAX_ELEMENTS), in.getBoolean());
      case AUDIT -> decodeAudit(in);
      case LIST_OIDS -> new ListOids(in.getLong(), in.getLong(), in.getLong());
      case OID_LIST -> new OidList(in.getLongs(MAX_ELEMENTS), in.getLong());
      case AUDIT_RESULT -> new AuditResult(in.getLongs(MAX_ELEMENTS));
      case READ_CHANGES -> new ReadChanges(in.getLong());
      case CHANGES -> new Changes(decodeInvalidations(in));
      case VOTE -> decodeVote(in);
      case FINISH ->
          new Finish(in.getCommitId(), TaggedFields.read(in).getLong(Tag.CLIENT_MICROS, 0));
      case RENEW_VOTE ->
          new RenewVote(in.getCommitId(), TaggedFields.read(in).getLong(Tag.OVERDUE, 0) != 0);
      case ABORT -> new Abort(in.getCommitId());
      case QUERY_OUTCOME -> new QueryOutcome(in.getCommitId());
      case RESERVE ->
          new Reserve(
              in.getLong(),
              in.getLong(),
              in.getLongs(MAX_ELEMENTS),
              in.getLongs(MAX_ELEMENTS),
              in.getLongs(MAX_ELEMENTS),
              in.getWrites(MAX_ELEMENTS),
              in.getLong(),
              in.getBoolean());
      case RENEW_RESERVATION -> new RenewReservation(in.getLong());
      case RESERVED -> new Reserved(in.getLong(), in.getLongs(MAX_ELEMENTS), in.getLong());
      case ALLOCATE_OIDS -> new AllocateOids(in.getInt(), in.getLong(), in.getLong());
      case BARRIER -> decodeBarrier(in);
      case BARRIER_PROPOSED ->
          new BarrierProposed(in.getLong(), TaggedFields.read(in).getLong(Tag.HORIZON_TID, 0));
      case VOTED -> new Voted(in.getLong());
      case SAVED -> new Saved(in.getLong());
      case CONFLICT -> {
        long[] oids = in.getLongs(MAX_ELEMENTS);
        yield new Conflict(
            oids,
            in.getParallelLongs(oids),
            in.getBoolean(),
            in.getLong(),
            decodeMapKeys(in),
            TaggedFields.read(in).getLong(Tag.CONTENDED, 0) != 0);
      }
      case REFUSED -> new Refused(in.getEnum(ERROR_CODES), in.getString(), in.getInt());
      case APPLY_PROGRESS ->
          new Message.ApplyProgress(
              in.getInt(), in.getLong(), in.getLong(), in.getLong(), in.getBoolean());
      case OUTCOME_UNKNOWN -> new OutcomeUnknown();
      case OID_BLOCK -> new OidBlock(in.getLong(), in.getInt(), in.getLong());
      case DONE -> new Done(in.getLong());
      case ADMIN_REQUEST -> new AdminRequest(in.getString(), in.getBytes());
      case ADMIN_REPLY -> new AdminReply(in.getBytes());
    };
  }

  private static Barrier decodeBarrier(FieldReader in) {
    int memberId = in.getInt();
    long nonce = in.getLong();
    long oldestSnapshotTid = in.getLong();
    long availableBytes = in.getLong();
    long heapBytes = in.getLong();
    long wallMicros = in.getLong();
    long clusterMicros = in.getLong();
    TaggedFields fields = TaggedFields.read(in);
    return new Barrier(
        memberId,
        nonce,
        oldestSnapshotTid,
        availableBytes,
        heapBytes,
        wallMicros,
        clusterMicros,
        (int) fields.getLong(Tag.MAX_FORMAT_LEVEL, 0),
        fields.getLong(Tag.NEEDS_SHORTER_HISTORY, 0) != 0);
  }

  private static Pong decodePong(FieldReader in) {
    long sendNanos = in.getLong();
    TaggedFields tagged = TaggedFields.read(in);
    return new Pong(
        sendNanos, tagged.getLong(Tag.CLAIMED_OID, 0), tagged.getStrings(Tag.SERVER_ADDRESSES));
  }

  private static Hello decodeHello(FieldReader in) {
    String clientName = in.getString();
    HistoryPosition position = in.getBoolean() ? in.getPosition() : null;
    String site = IdentityCodec.decodeSite(in);
    TaggedFields tagged = TaggedFields.read(in);
    return new Hello(
        clientName,
        position,
        site,
        tagged.getString(Tag.PRODUCT_VERSION),
        tagged.findPosition(Tag.REQUIRED_POSITION),
        tagged.getLong(Tag.PREFERRED_SERVER, 0) != 0);
  }

  private static Identity decodeIdentity(FieldReader in) {
    Identity identity = IdentityCodec.decode(in);
    return new Identity(
        identity.cluster(),
        identity.standalone(),
        identity.serverAddresses(),
        identity.retiredServers(),
        identity.senderSite(),
        (int) TaggedFields.read(in).getLong(Tag.SENDER_INDEX, Identity.NO_INDEX));
  }

  private static Invalidations decodeInvalidations(FieldReader in) {
    return new Invalidations(in.getLong(), in.getLong(), in.getBytes());
  }

  private static List<Version> decodeVersions(FieldReader in) {
    int count = in.getCount(3 * Long.BYTES + Integer.BYTES, MAX_ELEMENTS);
    List<Version> versions = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      versions.add(new Version(in.getLong(), in.getLong(), in.getLong(), in.getNullableBytes()));
    }
    return versions;
  }

  private static List<Fetched.Page> decodePages(FieldReader in) {
    int count = in.getCount(Long.BYTES + Integer.BYTES, MAX_ELEMENTS);
    List<Fetched.Page> pages = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      pages.add(new Fetched.Page(in.getLong(), in.getBytes(MAX_FETCH_BYTES)));
    }
    return pages;
  }

  private static Audit decodeAudit(FieldReader in) {
    long snapshotTid = in.getLong();
    long[] oids = in.getLongs(MAX_ELEMENTS);
    return new Audit(snapshotTid, oids, in.getParallelLongs(oids), in.getParallelInts(oids));
  }

  private static Vote decodeVote(FieldReader in) {
    CommitId commitId = in.getCommitId();
    long snapshotTid = in.getLong();
    List<Write> writes = in.getWrites(MAX_ELEMENTS);
    long[] checkedOids = in.getLongs(MAX_ELEMENTS);
    long[] checkedTids = in.getParallelLongs(checkedOids);
    long[] addedReferences = in.getLongs(2 * Limits.MAX_ADDED_REFERENCES);
    boolean danglingAllowed = in.getBoolean();
    long[] protectedOids = in.getLongs(MAX_ELEMENTS);
    String clientName = in.getString();
    String label = in.getString();
    byte[] metadata = in.getPayload(Limits.MAX_METADATA_BYTES);
    long reservationId = in.getLong();
    boolean batch = in.getBoolean();
    boolean finish = in.getBoolean();
    long[] undoneTids = in.getLongs(MAX_ELEMENTS);
    TaggedFields tagged = TaggedFields.read(in);
    return new Vote(
        commitId,
        snapshotTid,
        writes,
        checkedOids,
        checkedTids,
        addedReferences,
        danglingAllowed,
        protectedOids,
        clientName,
        label,
        metadata,
        reservationId,
        batch,
        finish,
        undoneTids,
        tagged.getLong(Tag.CLIENT_MICROS, 0),
        tagged.getString(Tag.WRITER),
        tagged.getString(Tag.WRITER_KEY_ID),
        tagged.getLong(Tag.LOGGED_LOCKS_ID, 0));
  }

  private static List<MapKey> decodeMapKeys(FieldReader in) {
    int count = in.getCount(Long.BYTES + Integer.BYTES, MapKey.MAX_KEYS_PER_CONFLICT);
    List<MapKey> keys = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      keys.add(new MapKey(in.getLong(), in.getBytes(MapKey.MAX_KEY_BYTES)));
    }
    return keys;
  }
}
