package dev.tidemark.protocol;

import java.time.Duration;

/** The stated limits, which clients and servers both enforce. */
public final class Limits {
  public static final int MAX_OBJECT_BYTES = 64 << 20;

  /** What an envelope may add to an object's bytes: its header and reference list. */
  public static final int ENVELOPE_ALLOWANCE_BYTES = 16 << 20;

  public static final int MAX_ENVELOPE_BYTES = MAX_OBJECT_BYTES + ENVELOPE_ALLOWANCE_BYTES;
  public static final int MAX_COMMIT_BYTES = 256 << 20;
  public static final int MAX_COMMIT_OBJECTS = 1_000_000;

  /** The most objects, other than those it writes, to which one commit adds a reference. */
  public static final int MAX_ADDED_REFERENCES = 4_000_000;

  /** How long renewals keep a granted vote's locks. */
  public static final Duration MAX_VOTE_DURATION = Duration.ofSeconds(60);

  /** How long the logged locks of a lost vote wait for its repetition. An agent can restart. */
  public static final Duration LOST_VOTE_TIMEOUT = Duration.ofSeconds(15);

  /** The shortest time for which a request waits for locks without a renewal. */
  public static final Duration MIN_LOCK_WAIT_TIMEOUT = Duration.ofSeconds(2);

  /** How long renewals keep a reservation. Those who wait for it give up after 30 s by default. */
  public static final Duration MAX_RESERVATION_DURATION = Duration.ofSeconds(20);

  public static final long MAX_OID = (1L << 40) - 1;

  /** Clients get OIDs below this one. The rest are left for the nodes of commits in flight. */
  public static final long END_CLIENT_OID = MAX_OID + 1 - (1L << 30);

  /**
   * Needs no allocation, and is outside scans, exports and garbage collection. The ZODB storage
   * keeps its own state there.
   */
  public static final long CLIENT_STATE_OID = MAX_OID - 1;

  /** Holds the grants and revocations. Only the primary writes it. */
  public static final long ACCESS_POLICY_OID = MAX_OID - 2;

  /** No claim skips beyond this OID, so that a quarter of all OIDs is left for later creates. */
  public static final long MAX_CLAIMED_OID = MAX_OID - (1L << 38);

  /** The most OIDs in one load or audit request. */
  public static final int MAX_REQUEST_OIDS = 4096;

  /** The most OIDs of loads and fetches that a client has unanswered. */
  public static final int MAX_OPEN_READ_OIDS = 4 * MAX_REQUEST_OIDS;

  /** How many references in a row one request follows. */
  public static final int MAX_REFERENCE_DEPTH = 4;

  /** Of any string in a message, in UTF-8. */
  public static final int MAX_STRING_BYTES = 16 << 10;

  public static final int MAX_LABEL_CHARS = 256;
  public static final int MAX_METADATA_BYTES = 256 << 10;

  private Limits() {}

  /** Returns {@code oid}, or throws if no object can have it. */
  public static long checkOid(long oid) {
    if (oid < 0 || oid > MAX_OID) {
      throw new IllegalArgumentException("OID " + oid + " is outside 0 to " + MAX_OID);
    }
    return oid;
  }
}
