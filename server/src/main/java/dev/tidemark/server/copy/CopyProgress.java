package dev.tidemark.server.copy;

import dev.tidemark.base.io.Disk;
import dev.tidemark.protocol.Limits;
import dev.tidemark.server.state.CheckpointCodec;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.ChecksummedFiles;
import dev.tidemark.storage.DamagedRecordException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the synced store of an incomplete copy holds. Each attempt starts at OID 0 with a later
 * state, so the TIDs of the steps descend.
 *
 * <pre>
 * stepCount:4  (endOid:8  tid:8)*  checkpoint
 * </pre>
 *
 * @param target the state of the last attempt; the store has no later version
 */
record CopyProgress(ReplicatedState target, List<Step> steps) {
  private static final int FORMAT = 1;
  private static final long END_OID = Limits.MAX_OID + 1;

  /** The objects from the end of the previous step to below {@code endOid} are at {@code tid}. */
  record Step(long endOid, long tid) {}

  /** Returns the progress of a store that is at {@code state} throughout. */
  static CopyProgress createAt(ReplicatedState state) {
    return new CopyProgress(state, List.of(new Step(END_OID, state.getLastTid())));
  }

  /** Returns the first OID that is not at the target, or -1 if there is none. */
  long findNextOid() {
    Step first = steps.getFirst();
    if (first.tid() < target.getLastTid()) {
      return 0;
    }
    return first.endOid() == END_OID ? -1 : first.endOid();
  }

  /** Returns the step that contains {@code oid}. */
  Step getStep(long oid) {
    return steps.stream().filter(step -> oid < step.endOid()).findFirst().orElseThrow();
  }

  /** Returns the progress after the objects below {@code endOid} have reached the target. */
  CopyProgress advanceTo(long endOid) {
    return new CopyProgress(
        target,
        Stream.concat(
                Stream.of(new Step(endOid, target.getLastTid())),
                steps.stream().filter(step -> step.endOid() > endOid))
            .toList());
  }

  void writeTo(Disk disk, Path file) throws IOException {
    byte[] checkpoint = CheckpointCodec.encode(target);
    ByteBuffer output =
        ByteBuffer.allocate(Integer.BYTES + steps.size() * 2 * Long.BYTES + checkpoint.length);
    output.putInt(steps.size());
    steps.forEach(step -> output.putLong(step.endOid()).putLong(step.tid()));
    ChecksummedFiles.writeFile(disk, file, FORMAT, output.put(checkpoint).flip());
  }

  /** Returns null if {@code file} is missing or damaged. */
  static @Nullable CopyProgress readFrom(Disk disk, Path file) throws IOException {
    if (!disk.fileExists(file)) {
      return null;
    }
    try {
      ByteBuffer input = ChecksummedFiles.readFile(disk, file, FORMAT);
      List<Step> steps = new ArrayList<>();
      for (int count = input.getInt(); count > 0; count--) {
        steps.add(new Step(input.getLong(), input.getLong()));
      }
      byte[] checkpoint = new byte[input.remaining()];
      input.get(checkpoint);
      return new CopyProgress(CheckpointCodec.decode(checkpoint), steps);
    } catch (DamagedRecordException _) {
      return null;
    }
  }
}
