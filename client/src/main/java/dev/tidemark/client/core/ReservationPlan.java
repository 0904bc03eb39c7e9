package dev.tidemark.client.core;

import dev.tidemark.client.commit.CommitRequest;
import dev.tidemark.client.commit.HeldReservation;
import dev.tidemark.client.session.Session;
import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Write;
import dev.tidemark.tree.MapWrite;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What the next attempt of a transaction reserves: the objects that its attempts wrote or checked,
 * and the keys and ranges of the last. One thread uses it at a time.
 *
 * <p>An attempt may write other keys than the one before, as when it takes the first entry of a
 * queue. So a map in which a reserved attempt conflicts is reserved whole from then on.
 */
public final class ReservationPlan {
  private final LongSet writtenOids = new LongLinkedOpenHashSet(0);
  private final LongSet checkedOids = new LongLinkedOpenHashSet(0);
  private final LongSet deletedOids = new LongLinkedOpenHashSet(0);
  private final LongSet conflictedOids = new LongOpenHashSet(0);
  private List<Write> mapWrites = List.of();
  private @Nullable Session session;
  private long keyCount;
  private long snapshotTid;
  private boolean batch;

  /** Adds an attempt that conflicted on {@code conflictOids}. It may have ended before its vote. */
  public void addAttempt(WritableSnapshot attempt, long[] conflictOids) {
    CommitRequest request = attempt.findVotedRequest();
    if (request == null) {
      return;
    }
    session = attempt.session;
    snapshotTid = request.point().tid();
    batch = request.batch();
    if (request.reservationId() != 0) {
      conflictedOids.addAll(new LongOpenHashSet(conflictOids));
    }
    long objectCount = (long) request.compressedWrites().size() + request.checkedOids().length;
    if (objectCount + writtenOids.size() + checkedOids.size() > Limits.MAX_COMMIT_OBJECTS) {
      List.of(writtenOids, checkedOids, deletedOids).forEach(LongSet::clear);
    }
    mapWrites = new ArrayList<>();
    keyCount = 0;
    for (Write write : request.compressedWrites()) {
      if (write.readTid() == Write.CREATE) {
        continue;
      }
      if (write.isMapWrite()) {
        addMapWrite(write);
      } else {
        writtenOids.add(write.oid());
        if (write.envelope() == null) {
          deletedOids.add(write.oid());
        }
      }
    }
    for (long oid : request.checkedOids()) {
      checkedOids.add(oid);
    }
    checkedOids.removeIf(writtenOids::contains);
  }

  /** Returns the number of objects, keys and ranges. */
  public long getLockCount() {
    return writtenOids.size() + checkedOids.size() + keyCount;
  }

  public boolean isBatch() {
    return batch;
  }

  public long[] listFirstOids(int maxCount) {
    return LongStream.concat(writtenOids.longStream(), checkedOids.longStream())
        .limit(maxCount)
        .toArray();
  }

  /** Starts to reserve, after at least one attempt. The caller must end the reservation. */
  public HeldReservation startReservation() {
    long tid = snapshotTid;
    long[] written = writtenOids.toLongArray();
    long[] checked = checkedOids.toLongArray();
    long[] deleted = deletedOids.toLongArray();
    List<Write> maps = mapWrites;
    boolean isBatch = batch;
    Session owner = Objects.requireNonNull(session);
    HeldReservation reservation =
        new HeldReservation(
            owner,
            id ->
                new Reserve(id, tid, written, checked, deleted, maps, owner.getClientId(), isBatch),
            isBatch);
    var _ = owner.submit(reservation.getAcquisition());
    return reservation;
  }

  private void addMapWrite(Write rootWrite) {
    long rootOid = rootWrite.oid();
    byte[] envelope = Compression.expand(Objects.requireNonNull(rootWrite.envelope()));
    MapWrite write = MapWrite.decode(Envelope.viewData(ByteBuffer.wrap(envelope)));
    boolean whole = write.action() != MapWrite.Action.UPDATE || conflictedOids.contains(rootOid);
    MapWrite reserved = whole ? write.toWholeMapLock() : write.toKeyLocks();
    if (whole) {
      // Reservations of a whole map queue for each other at its root.
      writtenOids.add(rootOid);
    }
    if (write.action() == MapWrite.Action.DELETE) {
      deletedOids.add(rootOid);
    }
    keyCount += reserved.operations().getCount() + reserved.checks().size();
    mapWrites.add(
        new Write(
            rootOid,
            Write.BLIND,
            Compression.compress(
                Envelope.encode(
                    ObjectKind.MAP_WRITE, reserved.encode(), AddedReferences.NONE, true))));
  }
}
