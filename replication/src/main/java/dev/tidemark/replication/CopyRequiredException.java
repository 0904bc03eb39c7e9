package dev.tidemark.replication;

/** A {@link LogListener} declines an entry, and needs a copy of a state that has applied it. */
public final class CopyRequiredException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CopyRequiredException(String message) {
    super(message);
  }
}
