package dev.tidemark.objects.translator;

/** A {@code KeyFunction} has no {@code KeyExpression}. The message continues "the function ...". */
public final class UntranslatableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UntranslatableException(String reason) {
    super(reason);
  }

  UntranslatableException(String reason, Throwable cause) {
    super(reason + ": " + cause, cause);
  }
}
