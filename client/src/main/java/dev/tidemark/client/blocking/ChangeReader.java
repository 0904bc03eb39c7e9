package dev.tidemark.client.blocking;

import dev.tidemark.client.Change;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message.Invalidations;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Pages through the change log for {@code changesSince}. Confined to the consuming thread. */
final class ChangeReader {
  private final ClientCore core;
  private final SnapshotPoint end;
  private long afterTid;

  private ChangeReader(ClientCore core, long afterTid, SnapshotPoint end) {
    this.core = core;
    this.afterTid = afterTid;
    this.end = end;
  }

  /** Returns the commits in {@code (afterTid, end]}, and reads each batch when it is needed. */
  static Stream<Change> streamChanges(ClientCore core, long afterTid, SnapshotPoint end) {
    ChangeReader reader = new ChangeReader(core, afterTid, end);
    // Unlike Stream.generate, it is ordered, so a parallel stream keeps every commit in TID order.
    return Stream.iterate(
            Optional.of(List.<Change>of()), Optional::isPresent, _ -> reader.readBatch())
        .flatMap(batch -> batch.orElseThrow().stream())
        .filter(change -> change.tid() <= end.tid());
  }

  static List<Change> decode(Invalidations batch) {
    List<Change> changes = new ArrayList<>();
    LongArrayList oids = new LongArrayList();
    InvalidationRecords.decode(
        batch.records(),
        new InvalidationRecords.Visitor() {
          @Override
          public void visitOid(long tid, long oid) {
            oids.add(oid);
          }

          @Override
          public void visitCommitEnd(long tid) {
            changes.add(new Change(tid, oids.toLongArray()));
            oids.clear();
          }
        });
    return changes;
  }

  private synchronized Optional<List<Change>> readBatch() {
    if (afterTid >= end.tid()) {
      return Optional.empty();
    }
    Invalidations batch = Futures.await(core.readChanges(end.generation(), afterTid)).batch();
    if (batch.lastTid() <= afterTid) {
      throw new TidemarkException(
          "The change log ends at TID " + afterTid + ", below the watermark " + end.tid());
    }
    afterTid = batch.lastTid();
    return Optional.of(decode(batch));
  }
}
