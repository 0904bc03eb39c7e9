package dev.tidemark.storage.run;

/** A read that may not wait needs the disk. It has no stack trace. */
public final class NotResidentException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NotResidentException() {
    super("The object is not in memory", null, false, false);
  }
}
