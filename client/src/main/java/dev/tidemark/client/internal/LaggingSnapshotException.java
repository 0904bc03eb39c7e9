package dev.tidemark.client.internal;

/**
 * The body of a {@code run} needs a commit that its snapshot lacks. The thrower has made the client
 * catch up with every saved commit, so {@code run} repeats the body, but only once: a second such
 * commit was saved during the call, perhaps by each attempt.
 */
public final class LaggingSnapshotException extends IllegalStateException {
  public LaggingSnapshotException(String message) {
    super(message);
  }
}
