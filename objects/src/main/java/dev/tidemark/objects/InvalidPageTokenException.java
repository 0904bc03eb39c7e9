package dev.tidemark.objects;

/**
 * A page token is malformed, or belongs to another query. A web application answers it with the
 * status 400, or with the first page.
 */
public final class InvalidPageTokenException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  InvalidPageTokenException(String message) {
    super(message);
  }
}
