package dev.tidemark.protocol;

/** Why a request was refused or a connection closed. The wire carries the ordinal: append only. */
public enum ErrorCode {
  /** No primary, or this server is starting, draining or not current. Retry. */
  UNAVAILABLE,
  /** A bounded queue is full. Retry after a delay. */
  OVERLOADED,
  DISK_FULL,
  SNAPSHOT_TOO_OLD,
  /** The finish arrived after its vote had expired. */
  VOTE_EXPIRED,
  /** The commit ID is fenced: it was not saved and never will be. */
  NOT_SAVED,
  /** The commit writes an object that was deleted before its snapshot. */
  OBJECT_DELETED,
  /** The request exceeds a stated limit or contradicts itself. */
  INVALID_REQUEST,
  /** The stored record failed its checksum and could not be repaired. */
  DAMAGED_RECORD,
  PERMISSION_DENIED,
  MALFORMED_FRAME,
  UNSUPPORTED_VERSION,
  /** The change log no longer holds the requested commits. */
  CHANGES_EXPIRED,
  /** The commit adds a reference to an object that does not exist. */
  DANGLING_REFERENCE,
  /** The request waited too long on an overloaded primary, and was not saved. */
  QUEUE_TIMEOUT,
  /** An operator has disconnected the client, which ends its open snapshots and reconnects. */
  DISCONNECTED
}
