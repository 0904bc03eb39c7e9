package dev.tidemark.client.session;

import dev.tidemark.client.RefusedException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.protocol.Message.Refused;
import java.time.Duration;

/** Interprets a server's refusal of a request. */
public final class Refusals {
  private Refusals() {}

  /** Returns whether the same request may succeed if it is sent again. */
  static boolean isTransient(Refused refused) {
    return switch (refused.code()) {
      case UNAVAILABLE, OVERLOADED, VOTE_EXPIRED, NOT_SAVED -> true;
      default -> false;
    };
  }

  public static TidemarkException toException(Refused refused) {
    String message = "The server refused with " + refused.code() + ": " + refused.reason();
    return switch (refused.code()) {
      case SNAPSHOT_TOO_OLD, CHANGES_EXPIRED -> new SnapshotTooOldException(message);
      case QUEUE_TIMEOUT ->
          new UnavailableException(message, Duration.ofMillis(refused.retryAfterMillis()));
      default ->
          isTransient(refused)
              ? new UnavailableException(message)
              : new RefusedException(refused.code(), message);
    };
  }
}
