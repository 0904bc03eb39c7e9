package dev.tidemark.client.core;

import dev.tidemark.base.Units;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.VoteCost;
import dev.tidemark.protocol.wire.Frames;
import org.jspecify.annotations.Nullable;

/**
 * Makes an operation wait with a large vote until the servers have the memory for it. A vote that
 * can never fit is refused before any of it is sent. Confined to the session's scheduler.
 *
 * <p>A server disconnects the sender of a chunked vote when its budget for partly received messages
 * is full. So after a lost connection every chunked vote needs a permit, or the repeated uploads
 * would fill that budget again.
 */
final class UploadPermit {
  private final Operation<?> operation;
  private final CommitRequest request;
  private @Nullable HeldReservation reservation;
  private int minAnnouncedBytes = VoteCost.MIN_ANNOUNCED_BYTES;

  UploadPermit(Operation<?> operation, CommitRequest request) {
    this.operation = operation;
    this.request = request;
  }

  /** Returns whether the vote may be sent now. Otherwise the operation starts again once it may. */
  boolean tryAcquire() {
    if (reservation != null) {
      return !isWaiting();
    }
    if (request.computeCostBytes() < minAnnouncedBytes) {
      return true;
    }
    long uploadBytes = request.computeUploadBytes();
    HeldReservation requested =
        new HeldReservation(
            operation.session,
            id -> Reserve.createUpload(id, uploadBytes, request.reservationId() != 0),
            false);
    reservation = requested;
    operation.session.runWhenComplete(operation.result, (_, _) -> release());
    operation.session.runWhenComplete(
        requested.getGrant(),
        (_, failure) -> {
          if (failure instanceof RuntimeException cause) {
            if (requested.equals(reservation)) {
              operation.fail(cause);
            }
          } else {
            operation.restart();
          }
        });
    operation.session.startOperation(requested.getAcquisition());
    return false;
  }

  /** Call it if the connection ends while the vote is unanswered. */
  void recordLostLink() {
    minAnnouncedBytes = Frames.MAX_PAYLOAD_BYTES;
  }

  /** Call it once the vote is answered or lost. */
  void release() {
    HeldReservation released = reservation;
    reservation = null;
    if (released != null) {
      released.endOnScheduler(false);
    }
  }

  /** Fails the operation if it waits for a serving primary's grant, and returns whether it did. */
  boolean failIfWaiting() {
    if (!isWaiting() || operation.session.getServingLink() == null) {
      return false;
    }
    operation.fail(
        new UnavailableException(
            "The servers did not admit a commit of %s in time, probably because of other large commits; nothing was saved"
                .formatted(Units.formatBytes(request.computeCostBytes()))));
    return true;
  }

  private boolean isWaiting() {
    return reservation != null && !reservation.getGrant().isDone();
  }
}
