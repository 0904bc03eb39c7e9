package dev.tidemark.server.admin;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.replica.Replica;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.transport.control.ControlException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a range of OIDs from one server's store at one snapshot, for {@code tidemark verify}. */
public final class RangeVerifier {
  public static final String COMMAND = "verify.range";
  private static final int MAX_OID_COUNT = 8192;

  /** A range ends after this many uncompressed bytes, so that its reply precedes the timeout. */
  private static final long MAX_RANGE_BYTES = 64 << 20;

  /** Asks for the first objects in {@code [firstOid, endOid)}. */
  public record Request(long snapshotTid, long firstOid, long endOid) {}

  /**
   * An object that exists or was deleted at the snapshot.
   *
   * @param digest of its TID and checksum; 0 if it is damaged
   */
  public record Entry(long oid, long digest, boolean exists) {}

  /** A reference from {@code oid} to an object that does not exist. */
  public record DanglingReference(long oid, long targetOid) {}

  /**
   * What the range holds below {@code endOid}, which may be lower than the request's.
   *
   * @param danglingReferences the first of each object
   */
  public record Result(
      long endOid, List<Entry> entries, List<DanglingReference> danglingReferences) {}

  private RangeVerifier() {}

  static Result verify(Replica replica, Request request) {
    if (request.firstOid() < 0 || request.endOid() < request.firstOid()) {
      throw new ControlException(
          ErrorCode.INVALID_REQUEST,
          "[%s, %s) is not a range of OIDs".formatted(request.firstOid(), request.endOid()));
    }
    StoreReader store = replica.getStore();
    long snapshotTid = request.snapshotTid();
    long[] oids = store.listOids(request.firstOid(), request.endOid(), MAX_OID_COUNT);
    List<Entry> entries = new ArrayList<>();
    List<DanglingReference> dangling = new ArrayList<>();
    long endOid = oids.length == MAX_OID_COUNT ? oids[oids.length - 1] + 1 : request.endOid();
    long rangeBytes = 0;
    for (long oid : oids) {
      if (rangeBytes >= MAX_RANGE_BYTES) {
        endOid = oid;
        break;
      }
      Version version = loadIfIntact(store, oid, snapshotTid);
      if (version == null) {
        entries.add(new Entry(oid, 0, false));
        continue;
      }
      // Servers may differ in whether they store a version compressed.
      byte[] envelope = version.envelope() == null ? null : Compression.expand(version.envelope());
      rangeBytes += envelope == null ? 0 : envelope.length;
      long checksum = envelope == null ? 0 : Envelope.getChecksum(envelope);
      if (version.startTid() != 0) {
        entries.add(
            new Entry(oid, (version.startTid() ^ (checksum << 31)) << 1 | 1, envelope != null));
      }
      if (envelope != null) {
        Envelope.streamReferencedOids(envelope)
            .filter(target -> isAbsent(store, target, snapshotTid))
            .findFirst()
            .ifPresent(target -> dangling.add(new DanglingReference(oid, target)));
      }
    }
    Refused tooOld = replica.getCore().getState().findSnapshotError(snapshotTid);
    if (tooOld != null) {
      throw new ControlException(tooOld.code(), tooOld.reason());
    }
    return new Result(endOid, entries, dangling);
  }

  private static boolean isAbsent(StoreReader store, long oid, long snapshotTid) {
    long currentTid = store.getCurrentTid(oid);
    if (Math.abs(currentTid) <= snapshotTid) {
      return currentTid <= 0;
    }
    Version version = loadIfIntact(store, oid, snapshotTid);
    return version != null && version.envelope() == null;
  }

  private static @Nullable Version loadIfIntact(StoreReader store, long oid, long snapshotTid) {
    try {
      Version version = store.load(oid, snapshotTid);
      byte[] envelope = version.envelope();
      return envelope == null || (Envelope.isIntact(envelope) && Compression.isWellFormed(envelope))
          ? version
          : null;
    } catch (DamagedRecordException _) {
      return null;
    }
  }
}
