package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.PrimaryRequest;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.RequestSize;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.server.commit.lock.LockSet;
import dev.tidemark.server.commit.lock.MapFootprint;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A vote or reservation after all the work on it that needs no lock, which any thread may do.
 *
 * @param refusal not null if it is malformed
 * @param footprint null for a reservation
 * @param locks null once they are packed
 * @param deltas for the {@link Footprint#loggedWrites}
 * @param heapBytes what it takes until it is applied, without the nodes of its maps
 */
public record DecodedRequest(
    @Nullable Refused refusal,
    @Nullable Footprint footprint,
    @Nullable LockSet locks,
    WriteDeltas deltas,
    long heapBytes) {

  public static DecodedRequest decode(
      PrimaryRequest message,
      RequestSize size,
      ValidationContext context,
      ClusterKind clusterKind) {
    List<MapFootprint> maps = new ArrayList<>(0);
    String error = RequestChecks.findError(message, maps, context.store()::getCurrentKind);
    if (error != null) {
      return createRefused(new Refused(ErrorCode.INVALID_REQUEST, error));
    }
    long heapBytes = CommitCost.computeHeapBytes(size, maps);
    if (message instanceof Vote vote) {
      Footprint footprint =
          Footprint.createFromVote(vote, maps, ResidentReads.areVerified(vote, maps, context));
      WriteDeltas deltas =
          WriteDeltas.selectWrites(
              footprint.loggedWrites(), vote.reservationId() != 0, clusterKind, context);
      return new DecodedRequest(null, footprint, footprint.createLocks(context), deltas, heapBytes);
    }
    return new DecodedRequest(
        null, null, createLocks((Reserve) message, maps, context), WriteDeltas.NONE, heapBytes);
  }

  /** Wraps a vote that the primary has made itself, whose writes are logged whole. */
  public static DecodedRequest createFromOwnVote(Footprint footprint, ValidationContext context) {
    long heapBytes = CommitCost.computeHeapBytes(RequestSize.measure(footprint.vote()), List.of());
    return new DecodedRequest(
        null, footprint, footprint.createLocks(context), WriteDeltas.NONE, heapBytes);
  }

  public static DecodedRequest createRefused(Refused refusal) {
    return new DecodedRequest(refusal, null, null, WriteDeltas.NONE, 0);
  }

  /** Encodes the deltas that {@link #decode} has left, which may take milliseconds. */
  public DecodedRequest withEncodedDeltas(ValidationContext context) {
    if (footprint == null) {
      return this;
    }
    WriteDeltas encoded = deltas.encodeWrites(footprint.loggedWrites(), context);
    return new DecodedRequest(refusal, footprint, locks, encoded, heapBytes);
  }

  public DecodedRequest withoutLocks() {
    return new DecodedRequest(refusal, footprint, null, deltas, heapBytes);
  }

  /** A checked root excludes the writers of its map, as in a vote. Other nodes are not reserved. */
  private static LockSet createLocks(
      Reserve reserve, List<MapFootprint> maps, ValidationContext context) {
    LongFunction<ObjectKind> currentKinds = context.store()::getCurrentKind;
    long[] checkedRootOids =
        LongStream.of(reserve.checkedOids())
            .filter(oid -> currentKinds.apply(oid).isRoot())
            .toArray();
    return LockSet.createFromReserve(reserve, maps).withNodeLocks(checkedRootOids, currentKinds);
  }
}
