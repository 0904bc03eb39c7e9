package dev.tidemark.server.state;

import dev.tidemark.protocol.BackwardStep;
import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.ClusterIdentity.Ancestor;
import dev.tidemark.protocol.OidRange;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.storage.DamagedRecordException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The stored form of a {@link ReplicatedState}.
 *
 * <pre>
 * crc32c:4 (of all that follows)  version:4  formatLevel:4  databaseId:16  position:16  seven counters:56
 * count:4 (id:16 previousTid:8 startTid:8 restored:1) ...   epochs
 * count:4 commitId:24 ...                                   fences
 * count:4 (ageMillis:8 tid:8) ...                           timeline
 * clusterId:16
 * count:4 (clusterId:16 lastSharedTid:8 successorStartTid:8 skippedOids:16) ...   ancestors
 * count:4 (nextOid:8 ageMillis:8) ...                       OID history
 * maxMicros:8 disputedMicros:8 count:4 (lastTid:8 fromMicros:8 toMicros:8) ...    clock history
 * count:4 {@link LoggedLocks} ...
 * count:4 (firstOid:8 endOid:8) ...                         abandoned OIDs
 * (memberId:4 heapBytes:8) ...                              up to the last two fields
 * lastUnalignedTid:8  commitCount:8
 * </pre>
 *
 * Version 1 ends after the timeline. Only it has the {@code restored} flag. Version 2 has no {@code
 * formatLevel} and no OID history, and may end after the ancestors. Version 3 lacks the three lists
 * after that history, and is written below format level 4 unless a restore has abandoned OIDs. A
 * later version must keep the first three fields.
 */
public final class CheckpointCodec {
  private static final int VERSION = 4;
  private static final int VERSION_WITHOUT_CLOCK = 3;
  private static final int VERSION_WITHOUT_LEVEL = 2;
  private static final int FIRST_VERSION = 1;
  private static final int FIXED_BYTES = 108;

  private CheckpointCodec() {}

  public static byte[] encode(ReplicatedState state) {
    List<Timeline.Sample> samples = state.timeline.samples();
    List<OidHistory.Sample> oidSamples = state.oidHistory.samples();
    List<OidRange> abandonedRanges = state.abandonedOids.ranges();
    boolean isVersion4 =
        state.formatLevel >= FormatLevels.RELEASE_0_5 || !abandonedRanges.isEmpty();
    ByteBuffer out =
        ByteBuffer.allocate(
            FIXED_BYTES
                + 44
                + (isVersion4 ? 28 + 24 * state.clockHistory.steps().size() : 0)
                + state.listLoggedLocks().stream().mapToInt(LoggedLocks::getEncodedBytes).sum()
                + 16 * abandonedRanges.size()
                + 16 * oidSamples.size()
                + 48 * state.identity.ancestors().size()
                + 32 * state.epochs.size()
                + 24 * state.fences.size()
                + 16 * samples.size()
                + 12 * state.heapBytesByMemberId.size());
    out.putInt(0).putInt(isVersion4 ? VERSION : VERSION_WITHOUT_CLOCK).putInt(state.formatLevel);
    EntryCodec.putUuid(out, state.getDatabaseId());
    out.putLong(state.position.term()).putLong(state.position.index());
    out.putLong(state.term).putLong(state.nextSequence);
    out.putLong(state.lastTid).putLong(state.lastCommitTid).putLong(state.nextOid);
    out.putLong(state.horizonTid).putLong(state.commitFloorTid);
    out.putInt(state.epochs.size());
    for (Epoch epoch : state.epochs) {
      EntryCodec.putUuid(out, epoch.id());
      out.putLong(epoch.previousTid()).putLong(epoch.startTid());
    }
    out.putInt(state.fences.size());
    state.fences.forEach(commitId -> EntryCodec.putCommitId(out, commitId));
    out.putInt(samples.size());
    samples.forEach(sample -> out.putLong(sample.ageMillis()).putLong(sample.tid()));
    putIdentity(out, state.identity);
    out.putInt(oidSamples.size());
    oidSamples.forEach(sample -> out.putLong(sample.nextOid()).putLong(sample.ageMillis()));
    if (isVersion4) {
      putClockHistory(out, state.clockHistory);
      out.putInt(state.listLoggedLocks().size());
      state.listLoggedLocks().forEach(locks -> locks.encode(out));
      out.putInt(abandonedRanges.size());
      abandonedRanges.forEach(
          range -> out.putLong(range.firstOid()).putLong(range.endOidExclusive()));
    }
    state.heapBytesByMemberId.forEach((id, heapBytes) -> out.putInt(id).putLong(heapBytes));
    out.putLong(state.lastUnalignedTid).putLong(state.commitCount);
    return out.putInt(0, computeChecksum(out.array())).array();
  }

  /**
   * Decodes a checkpoint.
   *
   * @throws DamagedRecordException if it fails its checksum
   */
  public static ReplicatedState decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    if (bytes.length < FIXED_BYTES || in.getInt() != computeChecksum(bytes)) {
      throw new DamagedRecordException("The checkpoint fails its checksum");
    }
    int version = in.getInt();
    int formatLevel = version > VERSION_WITHOUT_LEVEL ? in.getInt() : FormatLevels.INITIAL;
    if (version > VERSION) {
      FormatLevelException.checkLevel("The checkpoint", formatLevel, FormatLevels.MAX);
    }
    if (version < FIRST_VERSION || version > VERSION) {
      throw new IllegalStateException(
          "The checkpoint has format version " + version + "; this server reads up to " + VERSION);
    }
    ReplicatedState state = ReplicatedState.createEmpty(EntryCodec.getUuid(in));
    state.formatLevel = formatLevel;
    state.position = new LogPosition(in.getLong(), in.getLong());
    state.term = in.getLong();
    state.nextSequence = in.getLong();
    state.lastTid = in.getLong();
    state.lastCommitTid = in.getLong();
    state.nextOid = in.getLong();
    state.horizonTid = in.getLong();
    state.commitFloorTid = in.getLong();
    state.epochs =
        getList(in, () -> version == FIRST_VERSION ? getVersion1Epoch(in, state) : getEpoch(in));
    state.fences = new HashSet<>(getList(in, () -> EntryCodec.getCommitId(in)));
    state.timeline =
        new Timeline(getList(in, () -> new Timeline.Sample(in.getLong(), in.getLong())));
    if (version > FIRST_VERSION) {
      state.identity = getIdentity(in, state.getDatabaseId());
    }
    if (version > VERSION_WITHOUT_LEVEL) {
      state.oidHistory =
          new OidHistory(getList(in, () -> new OidHistory.Sample(in.getLong(), in.getLong())));
    }
    if (version > VERSION_WITHOUT_CLOCK) {
      state.clockHistory = getClockHistory(in);
      state.loggedLocksByCommitId = new LinkedHashMap<>();
      for (LoggedLocks locks : getList(in, () -> LoggedLocks.decode(in))) {
        state.loggedLocksByCommitId.put(locks.commitId(), locks);
      }
      state.abandonedOids =
          new AbandonedOids(getList(in, () -> new OidRange(in.getLong(), in.getLong())));
    }
    state.heapBytesByMemberId = new TreeMap<>();
    int trailerBytes = version > VERSION_WITHOUT_LEVEL ? 2 * Long.BYTES : Long.BYTES;
    while (in.remaining() > trailerBytes) {
      state.heapBytesByMemberId.put(in.getInt(), in.getLong());
    }
    state.lastUnalignedTid = in.hasRemaining() ? in.getLong() : state.lastTid;
    state.commitCount = in.hasRemaining() ? in.getLong() : 0;
    return state;
  }

  private static void putClockHistory(ByteBuffer out, ClockHistory history) {
    out.putLong(history.maxMicros()).putLong(history.disputedMicros());
    out.putInt(history.steps().size());
    for (BackwardStep step : history.steps()) {
      out.putLong(step.lastTid()).putLong(step.fromMicros()).putLong(step.toMicros());
    }
  }

  private static ClockHistory getClockHistory(ByteBuffer in) {
    return new ClockHistory(
        in.getLong(),
        in.getLong(),
        getList(in, () -> new BackwardStep(in.getLong(), in.getLong(), in.getLong())));
  }

  private static Epoch getEpoch(ByteBuffer in) {
    return new Epoch(EntryCodec.getUuid(in), in.getLong(), in.getLong());
  }

  /**
   * Version 1 has no cluster ID. Every member of a restored cluster holds the epoch of the restore,
   * whose ID is random, so all derive the same identity from it. That restore skipped no OIDs.
   */
  private static Epoch getVersion1Epoch(ByteBuffer in, ReplicatedState state) {
    Epoch epoch = getEpoch(in);
    boolean restored = in.get() != 0;
    if (restored) {
      UUID databaseId = state.getDatabaseId();
      Ancestor ancestor =
          new Ancestor(databaseId, epoch.previousTid(), epoch.startTid(), new OidRange(0, 0));
      state.identity = new ClusterIdentity(databaseId, epoch.id(), List.of(ancestor));
    }
    return epoch;
  }

  private static void putIdentity(ByteBuffer out, ClusterIdentity identity) {
    EntryCodec.putUuid(out, identity.clusterId());
    out.putInt(identity.ancestors().size());
    for (Ancestor ancestor : identity.ancestors()) {
      EntryCodec.putUuid(out, ancestor.clusterId());
      out.putLong(ancestor.lastSharedTid()).putLong(ancestor.successorStartTid());
      out.putLong(ancestor.skippedOids().firstOid());
      out.putLong(ancestor.skippedOids().endOidExclusive());
    }
  }

  private static ClusterIdentity getIdentity(ByteBuffer in, UUID databaseId) {
    return new ClusterIdentity(
        databaseId, EntryCodec.getUuid(in), getList(in, () -> getAncestor(in)));
  }

  private static Ancestor getAncestor(ByteBuffer in) {
    return new Ancestor(
        EntryCodec.getUuid(in),
        in.getLong(),
        in.getLong(),
        new OidRange(in.getLong(), in.getLong()));
  }

  private static <T> List<T> getList(ByteBuffer in, Supplier<T> element) {
    return Stream.generate(element).limit(in.getInt()).toList();
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
