package dev.tidemark.objects;

/** A {@link KeyFunction} has no {@link KeyExpression}. The message continues "the function ...". */
final class UntranslatableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UntranslatableException(String reason) {
    super(reason);
  }

  UntranslatableException(String reason, Throwable cause) {
    super(reason + ": " + cause, cause);
  }
}
