package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.PrimaryRequest;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.tree.MalformedTreeException;
import java.nio.BufferUnderflowException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The checks of a request that need no state, made on the thread that received it. */
public final class RequestChecks {
  private RequestChecks() {}

  /** Returns what is wrong with {@code request}, or null. Adds its map writes to {@code maps}. */
  public static @Nullable String findError(
      PrimaryRequest request, List<MapFootprint> maps, LongFunction<ObjectKind> currentKinds) {
    return switch (request) {
      case Vote vote -> findVoteError(vote, maps, currentKinds);
      case Reserve reserve -> findReserveError(reserve, maps, currentKinds);
      case AllocateOids(int count, long minimumOid, _)
          when count < 0
              || count > Limits.MAX_COMMIT_OBJECTS
              || minimumOid < 0
              || minimumOid >= Limits.END_CLIENT_OID ->
          "Cannot allocate %s OIDs from OID %s. The limit is %s at once, and OIDs end at %s"
              .formatted(count, minimumOid, Limits.MAX_COMMIT_OBJECTS, Limits.END_CLIENT_OID - 1);
      default -> null;
    };
  }

  private static @Nullable String findReserveError(
      Reserve reserve, List<MapFootprint> maps, LongFunction<ObjectKind> currentKinds) {
    if (reserve.reservationId() == 0) {
      return "reservationId must not be 0";
    }
    for (long[] oids :
        List.of(reserve.writtenOids(), reserve.checkedOids(), reserve.deletedOids())) {
      if (oids.length > Limits.MAX_COMMIT_OBJECTS) {
        return "A reservation is limited to " + Limits.MAX_COMMIT_OBJECTS + " objects";
      }
      for (long oid : oids) {
        if (oid < 0 || oid > Limits.MAX_OID) {
          return "OID %s is not in the range from 0 to %s".formatted(oid, Limits.MAX_OID);
        }
      }
    }
    if (!isAscending(getOids(reserve.mapWrites()))) {
      return "The maps of a reservation must ascend strictly, from 0 to " + Limits.MAX_OID;
    }
    for (Write write : reserve.mapWrites()) {
      byte[] envelope = write.envelope();
      String error =
          envelope != null && Envelope.isIntact(envelope) && write.isMapWrite()
              ? findMapWriteError(write, maps, currentKinds)
              : "they are not an intact map write";
      if (error != null) {
        return "The reserved keys of map " + write.oid() + " are malformed: " + error;
      }
    }
    return null;
  }

  private static @Nullable String findVoteError(
      Vote vote, List<MapFootprint> maps, LongFunction<ObjectKind> currentKinds) {
    long[] checkedOids = vote.checkedOids();
    if (vote.writes().isEmpty() && checkedOids.length == 0) {
      return "A vote needs a write or a read check";
    }
    if (Math.max(vote.writes().size(), checkedOids.length) > Limits.MAX_COMMIT_OBJECTS) {
      return "A commit is limited to " + Limits.MAX_COMMIT_OBJECTS + " objects";
    }
    if (vote.addedReferences().length > Limits.MAX_ADDED_REFERENCES) {
      return "A commit may add references to at most " + Limits.MAX_ADDED_REFERENCES + " objects";
    }
    if (vote.protectedOids().length > vote.writes().size()) {
      return "protectedOids is longer than writes";
    }
    if (checkedOids.length != vote.checkedTids().length) {
      return "checkedOids and checkedTids differ in length";
    }
    long[] writtenOids = getOids(vote.writes());
    if (!isAscending(writtenOids)
        || !isAscending(checkedOids)
        || !isAscending(vote.protectedOids())
        || !isAscending(vote.addedReferences())) {
      return "The OIDs of a vote must ascend strictly, from 0 to " + Limits.MAX_OID;
    }
    long previousTid = 0;
    for (long tid : vote.undoneTids()) {
      if (tid <= previousTid || tid > vote.snapshotTid()) {
        return "undoneTids must ascend strictly, from 1 to the snapshot " + vote.snapshotTid();
      }
      previousTid = tid;
    }
    long commitBytes = 0;
    for (Write write : vote.writes()) {
      byte[] envelope = write.envelope();
      if (envelope != null && !Envelope.isIntact(envelope)) {
        return "Object " + write.oid() + " fails its checksum";
      }
      if (write.isMapWrite()) {
        String error = findMapWriteError(write, maps, currentKinds);
        if (error != null) {
          return "The operations on map " + write.oid() + " are malformed: " + error;
        }
      }
      boolean replacesObject = !write.isMapWrite() || maps.getLast().write().action().isCreate();
      if (replacesObject && Arrays.binarySearch(checkedOids, write.oid()) >= 0) {
        return "Object " + write.oid() + " is both written and checked";
      }
      if (envelope == null) {
        continue;
      }
      if (!write.isMapWrite()
          && !Envelope.getKind(envelope).isObject()
          && !isImportedNode(vote, write, envelope)) {
        return "Object " + write.oid() + " is sent as a node, which only servers write";
      } else if (!write.isMapWrite()
          && Compression.getExpandedBytes(envelope) > Limits.MAX_ENVELOPE_BYTES) {
        return "Object %s exceeds %s bytes, or %s with its reference list"
            .formatted(write.oid(), Limits.MAX_OBJECT_BYTES, Limits.MAX_ENVELOPE_BYTES);
      }
      commitBytes += Compression.getExpandedBytes(envelope);
      if (commitBytes > Limits.MAX_COMMIT_BYTES + Limits.ENVELOPE_ALLOWANCE_BYTES) {
        return "A commit is limited to " + Limits.MAX_COMMIT_BYTES + " bytes";
      }
      // Once saved, such an object would fail every load, backup and export that meets it.
      if (!write.isMapWrite() && !Compression.isWellFormed(envelope)) {
        return "Object " + write.oid() + " has malformed compressed data or references";
      }
    }
    return null;
  }

  /** {@link dev.tidemark.server.state.ImportGuard} checks that the marker admits nodes. */
  private static boolean isImportedNode(Vote vote, Write write, byte[] envelope) {
    return Envelope.getKind(envelope).isStored()
        && write.readTid() == Write.CREATE
        && Arrays.binarySearch(vote.checkedOids(), ImportMarker.OID) >= 0;
  }

  private static @Nullable String findMapWriteError(
      Write write, List<MapFootprint> maps, LongFunction<ObjectKind> currentKinds) {
    try {
      maps.add(MapFootprint.decodeChecked(write, currentKinds));
      return null;
    } catch (MalformedTreeException | IllegalArgumentException | BufferUnderflowException e) {
      return String.valueOf(e.getMessage());
    }
  }

  private static long[] getOids(List<Write> writes) {
    long[] oids = new long[writes.size()];
    Arrays.setAll(oids, index -> writes.get(index).oid());
    return oids;
  }

  private static boolean isAscending(long[] oids) {
    long previousOid = -1;
    for (long oid : oids) {
      if (oid <= previousOid) {
        return false;
      }
      previousOid = oid;
    }
    return previousOid <= Limits.MAX_OID;
  }
}
