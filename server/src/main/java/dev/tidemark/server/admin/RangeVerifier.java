package dev.tidemark.server.admin;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.transport.ControlException;
import dev.tidemark.server.node.Replica;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a range of OIDs from one server's store at one snapshot, for {@code tidemark verify}. */
public final class RangeVerifier {
  public static final String COMMAND = "verify.range";
  public static final int MAX_OID_COUNT = 8192;

  /** Asks for the OIDs in {@code [firstOid, endOid)}. */
  public record Request(long snapshotTid, long firstOid, long endOid) {}

  /** A reference from {@code oid} to an object that does not exist. */
  public record DanglingReference(long oid, long targetOid) {}

  /**
   * What a range holds.
   *
   * @param digests one for each OID, of its TID and checksum; 0 if it is damaged
   * @param danglingReferences the first of each object
   */
  public record Result(
      long objectCount, long[] digests, List<DanglingReference> danglingReferences) {}

  private RangeVerifier() {}

  static Result verify(Replica replica, Request request) {
    long oidCount = request.endOid() - request.firstOid();
    if (request.firstOid() < 0
        || request.endOid() > Limits.MAX_OID + 1
        || oidCount < 0
        || oidCount > MAX_OID_COUNT) {
      throw new ControlException(
          ErrorCode.INVALID_REQUEST, "A range has at most " + MAX_OID_COUNT + " valid OIDs");
    }
    ObjectStore store = replica.getStore();
    long snapshotTid = request.snapshotTid();
    long objectCount = 0;
    long[] digests = new long[(int) oidCount];
    List<DanglingReference> dangling = new ArrayList<>();
    for (int index = 0; index < digests.length; index++) {
      long oid = request.firstOid() + index;
      Version version = loadIfIntact(store, oid, snapshotTid);
      if (version == null) {
        continue;
      }
      byte[] envelope = version.envelope();
      long checksum = envelope == null ? 0 : Envelope.getChecksum(envelope);
      digests[index] = (version.startTid() ^ (checksum << 31)) << 1 | 1;
      if (envelope != null) {
        objectCount++;
        Arrays.stream(Envelope.getReferencedOids(Compression.expand(envelope)))
            .filter(target -> isAbsent(store, target, snapshotTid))
            .findFirst()
            .ifPresent(target -> dangling.add(new DanglingReference(oid, target)));
      }
    }
    Refused tooOld = replica.getCore().getState().findSnapshotError(snapshotTid);
    if (tooOld != null) {
      throw new ControlException(tooOld.code(), tooOld.reason());
    }
    return new Result(objectCount, digests, dangling);
  }

  private static boolean isAbsent(ObjectStore store, long oid, long snapshotTid) {
    long currentTid = store.getCurrentTid(oid);
    if (Math.abs(currentTid) <= snapshotTid) {
      return currentTid <= 0;
    }
    Version version = loadIfIntact(store, oid, snapshotTid);
    return version != null && version.envelope() == null;
  }

  private static @Nullable Version loadIfIntact(ObjectStore store, long oid, long snapshotTid) {
    try {
      Version version = store.load(oid, snapshotTid);
      byte[] envelope = version.envelope();
      return envelope == null || Envelope.isIntact(envelope) ? version : null;
    } catch (DamagedRecordException _) {
      return null;
    }
  }
}
