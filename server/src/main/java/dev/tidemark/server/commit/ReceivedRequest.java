package dev.tidemark.server.commit;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.PrimaryRequest;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.VoteCost;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A request on its way to the primary, with all the work on it that needs no lock. The primary does
 * that work once, on the thread that received the request, and a standby not at all. One thread
 * uses it at a time.
 */
final class ReceivedRequest {
  /** What an open request holds besides its contents. */
  static final int OVERHEAD_BYTES = 4096;

  private final PrimaryRequest message;
  private final long costBytes;
  private final long limitedBytes;
  private final List<MapFootprint> maps = new ArrayList<>(0);
  private boolean prepared;
  private @Nullable Refused refusal;
  private @Nullable Footprint footprint;
  private @Nullable ReservedLocks reservedLocks;

  ReceivedRequest(PrimaryRequest message) {
    this.message = message;
    this.costBytes =
        switch (message) {
          case Vote vote -> computeCostBytes(vote);
          case Reserve reserve -> VoteCost.computeBytes(reserve.mapWrites(), reserve.getOidCount());
          default -> 0;
        };
    this.limitedBytes =
        switch (message) {
          case Vote vote -> computeLimitedBytes(vote);
          case Reserve reserve ->
              Math.max(
                  reserve.uploadBytes(),
                  VoteCost.computeLimitedBytes(reserve.mapWrites(), reserve.getOidCount()));
          default -> 0;
        };
  }

  static long computeCostBytes(Vote vote) {
    return VoteCost.computeBytes(vote.writes(), countLocks(vote));
  }

  static long computeLimitedBytes(Vote vote) {
    return VoteCost.computeLimitedBytes(vote.writes(), countLocks(vote));
  }

  private static long countLocks(Vote vote) {
    return (long) vote.checkedOids().length + vote.addedReferences().length;
  }

  PrimaryRequest getMessage() {
    return message;
  }

  /** Returns the {@link VoteCost} of its writes and locks. */
  long getCostBytes() {
    return costBytes;
  }

  long getHeldBytes() {
    return OVERHEAD_BYTES + costBytes;
  }

  /** Checks and decodes the request, unless that is done. Returns its refusal, or null. */
  @Nullable Refused prepare(CommitContext context, CommitMemory memory) {
    // First, since the checks expand what is compressed. It is repeated, because a new primary
    // knows the heaps of the other members only once it is ready.
    Refused tooLarge = memory.findRefusal(limitedBytes);
    if (tooLarge == null) {
      tooLarge = memory.findHeapRefusal(computeHeapBytes(List.of()));
    }
    if (tooLarge != null || prepared) {
      return tooLarge != null ? tooLarge : refusal;
    }
    prepared = true;
    if (message instanceof Reserve reserve) {
      refusal = prepareReservation(reserve, context, memory);
      return refusal;
    }
    String error = RequestChecks.findError(message, maps);
    refusal =
        error != null
            ? new Refused(ErrorCode.INVALID_REQUEST, error)
            : memory.findHeapRefusal(computeHeapBytes(maps));
    if (refusal == null && message instanceof Vote vote) {
      footprint =
          Footprint.createFromVote(vote, maps, ResidentReads.areVerified(vote, maps, context))
              .withNodeLocks(context);
    }
    return refusal;
  }

  private @Nullable Refused prepareReservation(
      Reserve reserve, CommitContext context, CommitMemory memory) {
    ReservedLocks.Builder builder = new ReservedLocks.Builder(reserve, costBytes, memory);
    String error = RequestChecks.findReserveError(reserve, builder::addMap);
    if (error != null) {
      return new Refused(ErrorCode.INVALID_REQUEST, error);
    }
    reservedLocks = builder.build(context.environment().store()::getCurrentKind);
    return null;
  }

  private long computeHeapBytes(List<MapFootprint> decodedMaps) {
    return CommitCost.computeRequestHeapBytes(costBytes, decodedMaps);
  }

  /** Returns the footprint of a prepared vote. */
  Footprint getFootprint() {
    return Objects.requireNonNull(footprint);
  }

  /** Returns the locks of a prepared reservation. */
  ReservedLocks getReservedLocks() {
    return Objects.requireNonNull(reservedLocks);
  }
}
