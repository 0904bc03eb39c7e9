package dev.tidemark.protocol.wire;

/** The type byte of a frame. The wire carries the ordinal: append only. */
enum MessageType {
  /** Keeps its number and layout in every protocol version, so that it can report a mismatch. */
  GOODBYE,
  CHUNK,
  HELLO,
  CONTROL_HELLO,
  WELCOME,
  INVALIDATIONS,
  CHANGE_SUMMARY,
  PING,
  PONG,
  KEEP_ALIVE,
  LOAD,
  LOADED,
  AUDIT,
  AUDIT_RESULT,
  READ_CHANGES,
  CHANGES,
  VOTE,
  FINISH,
  ABORT,
  QUERY_OUTCOME,
  RESERVE,
  ALLOCATE_OIDS,
  BARRIER,
  VOTED,
  SAVED,
  CONFLICT,
  REFUSED,
  OUTCOME_UNKNOWN,
  OID_BLOCK,
  DONE,
  ADMIN_REQUEST,
  ADMIN_REPLY,
  RENEW_VOTE
}
