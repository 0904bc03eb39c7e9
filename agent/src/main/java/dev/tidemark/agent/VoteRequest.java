package dev.tidemark.agent;

import dev.tidemark.client.References;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Limits;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A worker's commit. Each object names the TID that the worker read, because its copy may be older
 * than the agent's.
 *
 * @param checks pairs of an OID and the TID that must be current, or 0 if it must never have
 *     existed
 * @param snapshot the snapshot that the worker read, if any
 * @param reservesAfterConflict whether the worker will merge what conflicts and vote again
 * @param undoneTids the commits that it undoes; with any, it may store deleted objects
 */
record VoteRequest(
    String label,
    byte[] metadata,
    Queue<ObjectWrite> writes,
    long[] checks,
    @Nullable SnapshotToken snapshot,
    boolean allowsDanglingReferences,
    boolean reservesAfterConflict,
    long[] undoneTids) {
  private static final int MAX_REFERENCES = Limits.ENVELOPE_ALLOWANCE_BYTES;

  private static final long IMPOSSIBLE_TID = 1;

  private static final int NO_UPLOAD = -1;

  // The kinds of writes on the wire.
  private static final int DELETION = 0;
  private static final int BLOB_RECORD = 2;
  private static final int DETAILS = 3;

  /**
   * {@code readTid} is 0 for a new object, and {@code data} is null for a delete. With an {@code
   * uploadIndex}, the new blob's OID replaces the end of {@code data}, and precedes the references.
   * If {@code isDetails}, it creates one of the {@link DetailsBlobs}.
   */
  record ObjectWrite(
      long oid,
      long readTid,
      byte @Nullable [] data,
      long @Nullable [] referencedOids,
      int uploadIndex,
      boolean isDetails) {}

  /** Reads the whole request, even if {@code charge} refuses its heap. */
  static VoteRequest read(WorkerChannel channel, VoteMemory.Charge charge)
      throws IOException, InterruptedException {
    String label =
        new String(channel.readBytes(4 * Limits.MAX_LABEL_CHARS), StandardCharsets.UTF_8);
    byte[] metadata = channel.readBytes(Limits.MAX_METADATA_BYTES);
    ChargedReader reader = new ChargedReader(channel, charge);
    Queue<ObjectWrite> writes = readWrites(channel, reader);
    int checkCount = channel.readCount(Limits.MAX_COMMIT_OBJECTS);
    VoteRequest request =
        new VoteRequest(
            label,
            metadata,
            writes,
            reader.readLongs(2 * checkCount),
            SnapshotToken.read(channel.in),
            channel.in.readBoolean(),
            channel.in.readBoolean(),
            reader.readLongs(channel.readCount(Limits.MAX_COMMIT_OBJECTS)));
    reader.complete();
    return request;
  }

  private static Queue<ObjectWrite> readWrites(WorkerChannel channel, ChargedReader reader)
      throws IOException, InterruptedException {
    Queue<ObjectWrite> writes = new ArrayDeque<>();
    int remainingBytes = Limits.MAX_COMMIT_BYTES;
    int remainingReferences = Limits.MAX_COMMIT_BYTES / Long.BYTES;
    for (int count = channel.readCount(Limits.MAX_COMMIT_OBJECTS); count > 0; count--) {
      if (!reader.tryCharge(1, 0)) {
        writes.clear();
      }
      long oid = channel.in.readLong();
      long readTid = channel.in.readLong();
      int kind = channel.in.readUnsignedByte();
      if (kind == DELETION) {
        writes.add(new ObjectWrite(oid, readTid, null, null, NO_UPLOAD, false));
        continue;
      }
      int uploadIndex = kind == BLOB_RECORD ? channel.readCount(Integer.MAX_VALUE) : NO_UPLOAD;
      int dataBytes = channel.readCount(Math.min(Limits.MAX_OBJECT_BYTES, remainingBytes));
      if (uploadIndex != NO_UPLOAD && dataBytes < Long.BYTES) {
        throw new ProtocolException("The record of a blob has only " + dataBytes + " bytes");
      }
      byte[] data = reader.readBytes(dataBytes);
      remainingBytes -= dataBytes;
      boolean isComplete = channel.in.readBoolean();
      int referenceCount = channel.readCount(Math.min(MAX_REFERENCES, remainingReferences));
      long[] referencedOids = reader.readLongs(referenceCount);
      remainingReferences -= referenceCount;
      writes.add(
          new ObjectWrite(
              oid,
              readTid,
              data,
              isComplete ? referencedOids : null,
              uploadIndex,
              kind == DETAILS));
    }
    return writes;
  }

  LongStream streamCreatedOids() {
    return writes.stream()
        .filter(
            write ->
                write.readTid() == 0
                    && write.oid() != ImportMarker.OID
                    && write.oid() != Limits.CLIENT_STATE_OID)
        .mapToLong(ObjectWrite::oid);
  }

  /** Returns the OIDs that are to be deleted without ever having existed, but that have existed. */
  private Set<Long> findUsedOids(TidemarkClient client) {
    NavigableSet<Long> oids =
        writes.stream()
            .filter(write -> write.readTid() == 0 && write.data() == null)
            .map(ObjectWrite::oid)
            .collect(Collectors.toCollection(TreeSet::new));
    if (oids.isEmpty()) {
      return Set.of();
    }
    return client
        .listOids(0, oids.first(), oids.last() + 1)
        .boxed()
        .filter(oids::contains)
        .collect(Collectors.toSet());
  }

  /** Empties {@link #writes}, so that the heap never has two copies of all of them. */
  void moveTo(Transaction transaction, TidemarkClient client, WorkerBlobs blobs) {
    Set<Long> usedOids = findUsedOids(client);
    transaction.setLabel(label).setMetadata(metadata);
    if (allowsDanglingReferences) {
      transaction.allowDanglingReferences();
    }
    // The servers refuse loads of an unfinished import, so the cache must not answer them.
    transaction.setCacheAdmission(!ImportMarker.isImportLabel(label));
    if (undoneTids.length > 0) {
      transaction.markAsUndo(undoneTids);
    }
    // Only the commits that correct reference lists have this label without metadata.
    boolean replacesReferences =
        label.equals(GarbageOptions.REFERENCES_LABEL) && metadata.length == 0;
    for (ObjectWrite write; (write = writes.poll()) != null; ) {
      byte[] data = write.data();
      long[] referencedOids = write.referencedOids();
      References references =
          referencedOids == null ? References.UNKNOWN : References.of(referencedOids);
      if (data == null && write.readTid() == 0) {
        if (usedOids.contains(write.oid())) {
          transaction.deleteIfCurrent(write.oid(), IMPOSSIBLE_TID);
        } else {
          transaction.delete(write.oid());
        }
      } else if (data == null) {
        transaction.deleteIfCurrent(write.oid(), write.readTid());
      } else if (write.isDetails()) {
        DetailsBlobs.createBlob(transaction, write.oid(), data);
      } else if (write.uploadIndex() != NO_UPLOAD) {
        long blobOid = transaction.createBlob(blobs.getUpload(write.uploadIndex()));
        ByteBuffer.wrap(data).putLong(data.length - Long.BYTES, blobOid);
        long[] oids =
            LongStream.concat(LongStream.of(blobOid), LongStream.of(references.listOids()))
                .toArray();
        transaction.storeIfCurrent(write.oid(), write.readTid(), data, References.of(oids));
      } else if (replacesReferences) {
        transaction.replaceReferences(write.oid(), write.readTid(), data, references);
      } else {
        transaction.storeIfCurrent(write.oid(), write.readTid(), data, references);
      }
    }
    for (int index = 0; index < checks.length; index += 2) {
      addCheck(transaction, checks[index], checks[index + 1]);
    }
  }

  private static void addCheck(Transaction transaction, long oid, long readTid) {
    if (readTid != 0) {
      transaction.checkCurrent(oid, readTid);
    } else if (transaction.getStartTid(oid) == 0) {
      transaction.checkCurrent(oid);
    } else {
      transaction.checkCurrent(oid, IMPOSSIBLE_TID);
    }
  }
}
