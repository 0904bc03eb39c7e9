package dev.tidemark.server.state;

import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Mutation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * The logged form of an {@link Entry}. The log checksums it.
 *
 * <pre>
 * entry:   version:1  term:8  sequence:8  (type:1 fields) ...
 * writes:  count:4  (oid:8  length:4, or -1 for a delete  envelope) ...
 * record:  length:4  {@link CommitRecord}
 * </pre>
 *
 * <p>A commit ends with its record, except in version 1. Release 0.3 wrote a {@link
 * Command.RecordHeap} as a {@link Command.Confirm} for a negative member ID.
 */
public final class EntryCodec {
  static final int WRITE_HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private static final byte VERSION = 2;
  private static final byte VERSION_WITHOUT_RECORDS = 1;
  private static final int HEADER_BYTES = 17;
  private static final int COMMIT_ID_BYTES = 24;

  private static final byte START_EPOCH = 1;
  private static final byte COMMIT = 2;
  private static final byte STAGE = 3;
  private static final byte COMMIT_STAGED = 4;
  private static final byte FENCE = 5;
  private static final byte ISSUE_OIDS = 6;
  private static final byte CONFIRM = 7;
  private static final byte TICK = 8;
  private static final byte ALLOCATE_OIDS = 9;
  private static final byte RECORD_HEAP = 10;
  private static final byte RAISE_FORMAT_LEVEL = 11;
  private static final byte START_OID_HISTORY = 12;
  private static final byte START_CLUSTER = 13;
  private static final byte LOG_LOCKS = 14;
  private static final byte RELEASE_LOCKS = 15;

  /**
   * In release 0.3, the {@code memberId} that stood for the heap of member 0. The others descend
   * from it.
   */
  private static final int FIRST_HEAP_ID = -2;

  private EntryCodec() {}

  public static byte[] encode(Entry entry) {
    int size = HEADER_BYTES;
    for (Command command : entry.commands()) {
      size += getSize(command);
    }
    ByteBuffer out = ByteBuffer.allocate(size);
    out.put(VERSION).putLong(entry.term()).putLong(entry.sequence());
    entry.commands().forEach(command -> putCommand(out, command));
    return out.array();
  }

  public static Entry decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    byte version = in.get();
    Invariant.check(
        version == VERSION || version == VERSION_WITHOUT_RECORDS,
        "a log entry has this server's format",
        version,
        VERSION);
    Entry entry = new Entry(in.getLong(), in.getLong(), new ArrayList<>());
    while (in.hasRemaining()) {
      entry.commands().add(getCommand(in, version));
    }
    return entry;
  }

  public static int getSize(Command command) {
    return 1
        + switch (command) {
          case Command.StartEpoch _ -> 4 * Long.BYTES;
          case Command.StartCluster _ -> 6 * Long.BYTES;
          case Command.Tick _ -> 3 * Long.BYTES;
          case Command.Commit commit ->
              Long.BYTES + COMMIT_ID_BYTES + getSize(commit.mutations()) + getSize(commit.record());
          case Command.Stage stage -> Integer.BYTES + stage.part().length;
          case Command.CommitStaged commit ->
              Long.BYTES + COMMIT_ID_BYTES + getSize(commit.record());
          case Command.Fence _ -> COMMIT_ID_BYTES;
          case Command.LogLocks(LoggedLocks locks) -> locks.getEncodedBytes();
          case Command.IssueOids _, Command.StartOidHistory _, Command.ReleaseLocks _ -> Long.BYTES;
          case Command.RaiseFormatLevel _ -> Integer.BYTES;
          case Command.Confirm _, Command.RecordHeap _, Command.AllocateOids _ ->
              Integer.BYTES + Long.BYTES;
        };
  }

  public static int getSize(List<Mutation> writes) {
    int size = Integer.BYTES;
    for (Mutation write : writes) {
      byte[] envelope = write.envelope();
      size += WRITE_HEADER_BYTES + (envelope == null ? 0 : envelope.length);
    }
    return size;
  }

  public static int getSize(CommitRecord record) {
    return Integer.BYTES + record.getBytes().length;
  }

  private static void putCommand(ByteBuffer out, Command command) {
    switch (command) {
      case Command.StartEpoch(long minimumTid, UUID epochId, long restoredTid) -> {
        putUuid(out.put(START_EPOCH).putLong(minimumTid), epochId);
        out.putLong(restoredTid);
      }
      case Command.Commit(
              long tid,
              CommitId commitId,
              List<Mutation> writes,
              CommitRecord record) -> {
        putCommitId(out.put(COMMIT).putLong(tid), commitId);
        putWrites(out, writes);
        putRecord(out, record);
      }
      case Command.StartCluster(UUID clusterId, UUID epochId, long startTid, long firstOid) -> {
        putUuid(out.put(START_CLUSTER), clusterId);
        putUuid(out, epochId);
        out.putLong(startTid).putLong(firstOid);
      }
      case Command.Stage(byte[] part) -> out.put(STAGE).putInt(part.length).put(part);
      case Command.CommitStaged(long tid, CommitId commitId, CommitRecord record) -> {
        putCommitId(out.put(COMMIT_STAGED).putLong(tid), commitId);
        putRecord(out, record);
      }
      case Command.Fence(CommitId commitId) -> putCommitId(out.put(FENCE), commitId);
      case Command.LogLocks(LoggedLocks locks) -> locks.encode(out.put(LOG_LOCKS));
      case Command.ReleaseLocks(long id) -> out.put(RELEASE_LOCKS).putLong(id);
      case Command.StartOidHistory(long nextOid) -> out.put(START_OID_HISTORY).putLong(nextOid);
      case Command.IssueOids(long nextOid) -> out.put(ISSUE_OIDS).putLong(nextOid);
      case Command.AllocateOids(int count, long minimumOid) ->
          out.put(ALLOCATE_OIDS).putInt(count).putLong(minimumOid);
      case Command.Confirm(int memberId, long nonce) ->
          out.put(CONFIRM).putInt(memberId).putLong(nonce);
      case Command.RecordHeap(int memberId, long heapBytes) ->
          out.put(RECORD_HEAP).putInt(memberId).putLong(heapBytes);
      case Command.RaiseFormatLevel(int level) -> out.put(RAISE_FORMAT_LEVEL).putInt(level);
      case Command.Tick(long elapsedMillis, long horizonTid, long commitFloorTid) ->
          out.put(TICK).putLong(elapsedMillis).putLong(horizonTid).putLong(commitFloorTid);
    }
  }

  private static Command getCommand(ByteBuffer in, byte version) {
    byte type = in.get();
    return switch (type) {
      case START_EPOCH -> new Command.StartEpoch(in.getLong(), getUuid(in), in.getLong());
      case START_CLUSTER ->
          new Command.StartCluster(getUuid(in), getUuid(in), in.getLong(), in.getLong());
      case COMMIT ->
          new Command.Commit(in.getLong(), getCommitId(in), getWrites(in), getRecord(in, version));
      case STAGE -> new Command.Stage(getBytes(in, in.getInt()));
      case COMMIT_STAGED ->
          new Command.CommitStaged(in.getLong(), getCommitId(in), getRecord(in, version));
      case FENCE -> new Command.Fence(getCommitId(in));
      case LOG_LOCKS -> new Command.LogLocks(LoggedLocks.decode(in));
      case RELEASE_LOCKS -> new Command.ReleaseLocks(in.getLong());
      case START_OID_HISTORY -> new Command.StartOidHistory(in.getLong());
      case ISSUE_OIDS -> new Command.IssueOids(in.getLong());
      case ALLOCATE_OIDS -> new Command.AllocateOids(in.getInt(), in.getLong());
      case CONFIRM -> {
        int id = in.getInt();
        yield id > FIRST_HEAP_ID
            ? new Command.Confirm(id, in.getLong())
            : new Command.RecordHeap(FIRST_HEAP_ID - id, in.getLong());
      }
      case RECORD_HEAP -> new Command.RecordHeap(in.getInt(), in.getLong());
      case RAISE_FORMAT_LEVEL -> new Command.RaiseFormatLevel(in.getInt());
      case TICK -> new Command.Tick(in.getLong(), in.getLong(), in.getLong());
      default -> throw new IllegalStateException("Unknown log command type " + type);
    };
  }

  private static void putWrites(ByteBuffer out, List<Mutation> writes) {
    out.putInt(writes.size());
    for (Mutation write : writes) {
      byte[] envelope = write.envelope();
      out.putLong(write.oid());
      if (envelope == null) {
        out.putInt(-1);
      } else {
        out.putInt(envelope.length).put(envelope);
      }
    }
  }

  private static List<Mutation> getWrites(ByteBuffer in) {
    int count = in.getInt();
    List<Mutation> writes = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      long oid = in.getLong();
      int length = in.getInt();
      writes.add(Mutation.fromEnvelope(oid, length < 0 ? null : getBytes(in, length)));
    }
    return writes;
  }

  private static void putRecord(ByteBuffer out, CommitRecord record) {
    out.putInt(record.getBytes().length).put(record.getBytes());
  }

  private static CommitRecord getRecord(ByteBuffer in, byte version) {
    return version == VERSION_WITHOUT_RECORDS
        ? CommitRecord.EMPTY
        : CommitRecord.wrapBytes(getBytes(in, in.getInt()));
  }

  private static byte[] getBytes(ByteBuffer in, int length) {
    byte[] bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }

  /** Moves as many bytes as {@code source} has and {@code target} can take. */
  static void transferBytes(ByteBuffer source, ByteBuffer target) {
    int length = Math.min(source.remaining(), target.remaining());
    target.put(source.array(), source.arrayOffset() + source.position(), length);
    source.position(source.position() + length);
  }

  static void putCommitId(ByteBuffer out, CommitId commitId) {
    out.putLong(commitId.baseTid()).putLong(commitId.clientId()).putLong(commitId.sequence());
  }

  static CommitId getCommitId(ByteBuffer in) {
    return new CommitId(in.getLong(), in.getLong(), in.getLong());
  }

  static void putUuid(ByteBuffer out, UUID id) {
    out.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
  }

  static UUID getUuid(ByteBuffer in) {
    return new UUID(in.getLong(), in.getLong());
  }
}
