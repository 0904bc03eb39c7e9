package dev.tidemark.client.core;

/** Lets an overloaded client delay the requests of one {@link Snapshot}, on its caller's thread. */
public interface ReadGate {
  /** Precedes each request to the server, and returns when it may be sent. */
  void admitRoundTrip();

  /** Returns whether a request would be delayed now. */
  boolean expectsDelay();

  /** Runs once, when the snapshot has ended, and never throws. */
  void onClosed();
}
