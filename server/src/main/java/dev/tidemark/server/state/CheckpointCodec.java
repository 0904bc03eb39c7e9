package dev.tidemark.server.state;

import dev.tidemark.replication.LogPosition;
import dev.tidemark.storage.DamagedRecordException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The stored form of a {@link ReplicatedState}.
 *
 * <pre>
 * crc32c:4 (of all that follows)  version:4  databaseId:16  position:16  seven counters:56
 * count:4 (id:16 previousTid:8 startTid:8 restored:1) ...   epochs
 * count:4 commitId:24 ...                                   fences
 * count:4 (ageMillis:8 tid:8) ...                           timeline
 * </pre>
 */
public final class CheckpointCodec {
  private static final int VERSION = 1;
  private static final int FIXED_BYTES = 108;

  private CheckpointCodec() {}

  public static byte[] encode(ReplicatedState state) {
    List<Timeline.Sample> samples = state.timeline.samples();
    ByteBuffer out =
        ByteBuffer.allocate(
            FIXED_BYTES
                + 33 * state.epochs.size()
                + 24 * state.fences.size()
                + 16 * samples.size());
    out.putInt(0).putInt(VERSION);
    EntryCodec.putUuid(out, state.databaseId);
    out.putLong(state.position.term()).putLong(state.position.index());
    out.putLong(state.term).putLong(state.nextSequence);
    out.putLong(state.lastTid).putLong(state.lastCommitTid).putLong(state.nextOid);
    out.putLong(state.horizonTid).putLong(state.commitFloorTid);
    out.putInt(state.epochs.size());
    for (Epoch epoch : state.epochs) {
      EntryCodec.putUuid(out, epoch.id());
      out.putLong(epoch.previousTid()).putLong(epoch.startTid());
      out.put((byte) (epoch.restored() ? 1 : 0));
    }
    out.putInt(state.fences.size());
    state.fences.forEach(commitId -> EntryCodec.putCommitId(out, commitId));
    out.putInt(samples.size());
    samples.forEach(sample -> out.putLong(sample.ageMillis()).putLong(sample.tid()));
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
    if (version != VERSION) {
      throw new IllegalStateException(
          "The checkpoint has format version " + version + "; this server reads " + VERSION);
    }
    ReplicatedState state = new ReplicatedState(EntryCodec.getUuid(in));
    state.position = new LogPosition(in.getLong(), in.getLong());
    state.term = in.getLong();
    state.nextSequence = in.getLong();
    state.lastTid = in.getLong();
    state.lastCommitTid = in.getLong();
    state.nextOid = in.getLong();
    state.horizonTid = in.getLong();
    state.commitFloorTid = in.getLong();
    state.epochs =
        getList(
            in, () -> new Epoch(EntryCodec.getUuid(in), in.getLong(), in.getLong(), in.get() != 0));
    state.fences = new HashSet<>(getList(in, () -> EntryCodec.getCommitId(in)));
    state.timeline =
        new Timeline(getList(in, () -> new Timeline.Sample(in.getLong(), in.getLong())));
    return state;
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
