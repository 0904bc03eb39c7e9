package dev.tidemark.protocol;

/** What an {@link Envelope} holds. Stored by position, so new kinds go last. */
public enum ObjectKind {
  /** An application's bytes, which clients write. */
  PLAIN,
  /** A node below the root of a map that the servers own. Its last reference is that root. */
  NODE,
  /** The root of a map that the servers own. Only a {@link #MAP_WRITE} changes it. */
  ROOT,
  /** Operations on the map whose root the write names. Only votes and the log hold them. */
  MAP_WRITE;

  private static final ObjectKind[] KINDS = values();

  public static boolean isKnownCode(int code) {
    return code >= 0 && code < KINDS.length;
  }

  public static ObjectKind fromCode(int code) {
    return KINDS[code];
  }

  @SuppressWarnings("EnumOrdinal") // The order is part of the format.
  public int getCode() {
    return ordinal();
  }
}
