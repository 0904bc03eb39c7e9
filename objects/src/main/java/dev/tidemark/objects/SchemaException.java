package dev.tidemark.objects;

import dev.tidemark.client.TidemarkException;
import org.jspecify.annotations.Nullable;

/**
 * A Java type cannot be stored, stored data does not fit this code version's types, or a write
 * would not read back equal or could lose a field of another code version. The operation had no
 * effect.
 */
public final class SchemaException extends TidemarkException {
  public SchemaException(String message) {
    super(message);
  }

  public SchemaException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
