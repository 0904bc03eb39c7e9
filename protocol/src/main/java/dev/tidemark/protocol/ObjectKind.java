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
  MAP_WRITE,
  /** A {@link #NODE} of an uncached map (M8). No invalidation names its changes. */
  UNCACHED_NODE,
  UNCACHED_ROOT,
  UNCACHED_MAP_WRITE,
  /** A change to the previous version: in a backup of a leaf, and in the log of an object. */
  PATCH,
  /**
   * A part of an indexed collection: a member or the definitions. Only a vote that lists it in its
   * {@code protectedOids} changes it (M7).
   */
  PROTECTED,
  /** A {@link #PROTECTED} object that also protects the map whose root has the next OID. */
  MAP_DESCRIPTOR,
  /** An immutable {@link BlobManifest}. */
  BLOB,
  /** An immutable part of a blob's bytes. It has no references. */
  BLOB_CHUNK,
  /** An {@link UploadManifest}. */
  BLOB_UPLOAD,
  /**
   * The root of an uncached map that is stored as sorted runs (M9). Its parts are uncached nodes.
   */
  RUN_ROOT;

  private static final ObjectKind[] KINDS = values();

  public static ObjectKind getNodeKind(boolean root, boolean uncached) {
    if (uncached) {
      return root ? UNCACHED_ROOT : UNCACHED_NODE;
    }
    return root ? ROOT : NODE;
  }

  /** Returns whether clients write it as a whole, which they cannot do with a node. */
  public boolean isObject() {
    return this == PLAIN || isProtected() || isBlobPart();
  }

  /** Returns whether a version can have it: an object or a node. */
  public boolean isStored() {
    return !isMapWrite() && this != PATCH;
  }

  public boolean isBlobPart() {
    return this == BLOB || this == BLOB_CHUNK || this == BLOB_UPLOAD;
  }

  public boolean isProtected() {
    return this == PROTECTED || this == MAP_DESCRIPTOR;
  }

  public boolean isRoot() {
    return this == ROOT || this == UNCACHED_ROOT || this == RUN_ROOT;
  }

  public boolean isMapWrite() {
    return this == MAP_WRITE || this == UNCACHED_MAP_WRITE;
  }

  public boolean isUncached() {
    return this == UNCACHED_NODE
        || this == UNCACHED_ROOT
        || this == UNCACHED_MAP_WRITE
        || this == RUN_ROOT;
  }

  /** Returns the reason for the refusal of a byte-level write of the protected {@code oid}. */
  public static String describeProtection(long oid) {
    return "Object %s is a member or another part of an indexed collection, whose indexes a byte-level write bypasses. Write or delete members through an ObjectTransaction"
        .formatted(oid);
  }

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
