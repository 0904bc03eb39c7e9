package dev.tidemark.protocol;

/**
 * The request IDs of messages that a server sends unasked. A client of version 0.2 ignores them as
 * replies to unknown requests, whereas it would close the connection at a new message type.
 */
public final class ReservedRequestIds {
  /** A {@link Message.KeepAlive} with this ID asks for a {@link Message.ClockReading}. */
  public static final long CLOCK_QUERY = -1;

  /** An empty {@link Message.OidBlock} with this ID says that all lower OIDs are claimed. */
  public static final long CLAIM_NOTICE = -2;

  private ReservedRequestIds() {}
}
