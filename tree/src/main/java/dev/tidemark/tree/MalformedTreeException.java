package dev.tidemark.tree;

/** Bytes that are no node or no operation, or nodes that form no tree. */
public final class MalformedTreeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedTreeException(String message) {
    super(message);
  }

  public MalformedTreeException(String message, Throwable cause) {
    super(message, cause);
  }
}
