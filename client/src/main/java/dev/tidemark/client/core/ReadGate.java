package dev.tidemark.client.core;

import dev.tidemark.client.UnavailableException;

/** Lets an overloaded client refuse the reads of one {@link Snapshot} before they cost anything. */
public interface ReadGate {
  /** Precedes each read, and throws {@link UnavailableException} to refuse it. */
  void admitRead();

  /** Precedes each request to the server, and throws {@link UnavailableException} to refuse it. */
  void admitRoundTrip();

  /** Returns whether a read from the server would be refused now. */
  boolean expectsRefusal();

  /** Runs once, when the snapshot has ended, and never throws. */
  void onClosed();
}
