package dev.tidemark.server.admin;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.replica.Replica;
import dev.tidemark.storage.VersionPart;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.nio.ByteBuffer;

/**
 * Reads a large version in parts, beside a page of {@link CommitPages}, so that no reply exceeds
 * the memory that its command has reserved. The server keeps no state between parts.
 */
final class EnvelopeParts {
  static final String COMMAND = "history.part";

  /** A larger envelope is read with this command. */
  static final int PART_BYTES = 2 << 20;

  /** Asks for the part at {@code offset} of the version that the commit {@code tid} wrote. */
  record Request(long oid, long tid, long snapshotTid, int offset) {}

  private EnvelopeParts() {}

  /**
   * Reads the {@code totalBytes} of a version from {@code server}.
   *
   * @throws ControlException with {@code SNAPSHOT_TOO_OLD} if it has expired
   */
  static byte[] fetchEnvelope(
      ControlClient server, long oid, long tid, long snapshotTid, int totalBytes) {
    ByteBuffer envelope = ByteBuffer.allocate(totalBytes);
    while (envelope.hasRemaining()) {
      envelope.put(
          server.runCommand(
              COMMAND, Json.encode(new Request(oid, tid, snapshotTid, envelope.position()))));
    }
    if (!Envelope.isIntact(envelope.array())) {
      throw createDamage(oid, tid);
    }
    return envelope.array();
  }

  static byte[] answerRequest(Replica replica, Request request) {
    VersionPart part =
        request.offset() < 0 || request.oid() < 0 || request.oid() > Limits.MAX_OID
            ? null
            : replica
                .getMirroredStore()
                .loadPart(request.oid(), request.snapshotTid(), request.offset(), PART_BYTES);
    // The horizon is checked after the read, which reclamation may have raced with.
    Refused tooOld = replica.getCore().getState().findSnapshotError(request.snapshotTid());
    if (tooOld != null) {
      throw new ControlException(tooOld.code(), tooOld.reason());
    }
    if (part == null || part.startTid() != request.tid() || part.bytes().length == 0) {
      throw createDamage(request.oid(), request.tid());
    }
    return part.bytes();
  }

  private static ControlException createDamage(long oid, long tid) {
    return new ControlException(
        ErrorCode.DAMAGED_RECORD,
        "Object %s of TID %s became unreadable while it was copied".formatted(oid, tid));
  }
}
