package dev.tidemark.server.admin;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.OidBatch;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.BufferUnderflowException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of OIDs from one server's device at one snapshot, for {@code tidemark verify}. It
 * repairs nothing. One thread owns it.
 */
public final class RangeVerifier {
  public static final String COMMAND = "verify.range";
  public static final String PLAN_COMMAND = "verify.plan";
  private static final long PLANNED_RANGE_BYTES = 4 << 20;
  private static final int PLANNED_RANGE_COUNT = 64;

  /** A range ends after this many uncompressed bytes, so that its reply precedes the timeout. */
  private static final long MAX_EXPANDED_BYTES = 64 << 20;

  /**
   * Asks for the first objects in {@code [firstOid, endOid)}.
   *
   * @param listsEntries whether the result has its entries even if none is damaged
   */
  public record Request(long snapshotTid, long firstOid, long endOid, boolean listsEntries) {}

  /** Asks for the ends of the first ranges into which {@code [firstOid, endOid)} divides. */
  public record PlanRequest(long firstOid, long endOid) {}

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
   * @param digest of all its entries
   * @param sizeBytes of the stored versions
   * @param danglingReferences the first of each object
   */
  public record Result(
      long endOid,
      long digest,
      long objectCount,
      long sizeBytes,
      List<Entry> entries,
      List<DanglingReference> danglingReferences) {}

  private final ObjectStore store;
  private final Request request;
  private final Lock largeObjectLock;
  private final OidBatch batch;

  /** By index in the batch, with null for an OID that is not checked yet or has no version. */
  private final @Nullable Entry[] entries;

  /** The sizes of the checked versions, by index in the batch. */
  private final int[] storedSizes;

  private final int[] expandedSizes;
  private final List<DanglingReference> danglingReferences = new ArrayList<>();
  private long scannedExpandedBytes;

  /** Holds {@code largeObjectLock} while it has an object above 2 MiB in memory. */
  RangeVerifier(ObjectStore store, Request request, Lock largeObjectLock) {
    this.store = store;
    this.request = request;
    this.largeObjectLock = largeObjectLock;
    // Stored sizes differ between members, and a range that they end differently is read again.
    batch = OidBatch.selectBatch(store, request.firstOid(), request.endOid(), MAX_EXPANDED_BYTES);
    entries = new Entry[batch.oids().length];
    storedSizes = new int[entries.length];
    expandedSizes = new int[entries.length];
  }

  static List<Long> planRanges(ObjectStore store, PlanRequest request) {
    List<Long> endOids = new ArrayList<>();
    for (long oid = request.firstOid();
        oid < request.endOid() && endOids.size() < PLANNED_RANGE_COUNT; ) {
      oid = OidBatch.selectBatch(store, oid, request.endOid(), PLANNED_RANGE_BYTES).endOid();
      endOids.add(oid);
    }
    return endOids;
  }

  /** The caller checks the horizon afterwards. */
  Result verifyRange(LongConsumer throttle) {
    Result result = readRange();
    // The batch's size would count every patched object as the largest node.
    throttle.accept(Arrays.stream(storedSizes).asLongStream().sum());
    return result;
  }

  /**
   * The scan goes by address, so its results may all be beyond the range's end. Only the bytes
   * below an OID decide whether the range ends there.
   */
  private Result readRange() {
    long[] oids = batch.oids();
    LongSet unscannedOids = new LongOpenHashSet(store.scanDevice(oids, this::checkScannedVersion));
    long expandedBytes = 0;
    for (int index = 0; index < oids.length; index++) {
      if (expandedBytes >= MAX_EXPANDED_BYTES) {
        return createResult(oids[index]);
      }
      if (entries[index] == null) {
        entries[index] =
            unscannedOids.contains(oids[index]) && !store.verifyOnDevice(oids[index])
                ? new Entry(oids[index], 0, false)
                : loadAndCheckVersion(oids[index]);
      }
      expandedBytes += expandedSizes[index];
    }
    return createResult(batch.endOid());
  }

  private void checkScannedVersion(Version version) {
    if (version.startTid() <= request.snapshotTid()
        && scannedExpandedBytes < MAX_EXPANDED_BYTES
        && !isLarge(version)) {
      int index = Arrays.binarySearch(batch.oids(), version.oid());
      entries[index] = checkVersion(version);
      scannedExpandedBytes += expandedSizes[index];
    }
  }

  private @Nullable Entry loadAndCheckVersion(long oid) {
    if (store.estimateLoadBytes(oid, request.snapshotTid()) <= ObjectStore.MAX_SCANNED_BYTES) {
      Version version = loadIfIntact(oid);
      if (version == null || !isLarge(version)) {
        return version == null ? new Entry(oid, 0, false) : checkVersion(version);
      }
    }
    largeObjectLock.lock();
    try {
      Version version = loadIfIntact(oid);
      return version == null ? new Entry(oid, 0, false) : checkVersion(version);
    } finally {
      largeObjectLock.unlock();
    }
  }

  /** Returns whether {@code version} expands beyond the size that scans may hold concurrently. */
  static boolean isLarge(Version version) {
    byte[] envelope = version.envelope();
    return envelope != null
        && envelope.length > Integer.BYTES
        && Compression.getExpandedBytes(envelope) > ObjectStore.MAX_SCANNED_BYTES;
  }

  /** Returns null for an object that did not exist yet. */
  private @Nullable Entry checkVersion(Version version) {
    long oid = version.oid();
    byte[] envelope = version.envelope();
    long checksum = 0;
    if (envelope != null) {
      if (!Envelope.isIntact(envelope)) {
        return new Entry(oid, 0, false);
      }
      // Servers may differ in whether they store a version compressed.
      byte[] plain = Compression.expand(envelope);
      int index = Arrays.binarySearch(batch.oids(), oid);
      storedSizes[index] = envelope.length;
      expandedSizes[index] = plain.length;
      checksum = Envelope.getChecksum(plain);
      try {
        Envelope.streamReferencedOids(plain)
            .filter(this::isAbsent)
            .findFirst()
            .ifPresent(target -> danglingReferences.add(new DanglingReference(oid, target)));
      } catch (IllegalArgumentException | BufferUnderflowException _) {
        return new Entry(oid, 0, false);
      }
    }
    return version.startTid() == 0
        ? null
        : new Entry(oid, (version.startTid() ^ (checksum << 31)) << 1 | 1, envelope != null);
  }

  private boolean isAbsent(long oid) {
    long currentTid = store.getCurrentTid(oid);
    if (Math.abs(currentTid) <= request.snapshotTid()) {
      return currentTid <= 0;
    }
    // Only a patched or absent version has no parts, and both are small.
    if (store.loadPart(oid, request.snapshotTid(), 0, 0) != null) {
      return false;
    }
    Version version = loadIfIntact(oid);
    return version != null && version.envelope() == null;
  }

  private @Nullable Version loadIfIntact(long oid) {
    try {
      return store.load(oid, request.snapshotTid());
    } catch (DamagedRecordException _) {
      return null;
    }
  }

  private Result createResult(long endOid) {
    List<Entry> rangeEntries = new ArrayList<>();
    long digest = 0;
    long objectCount = 0;
    long storedBytes = 0;
    boolean hasDamage = false;
    for (int index = 0; index < entries.length; index++) {
      Entry entry = entries[index];
      if (entry != null && entry.oid() < endOid) {
        storedBytes += storedSizes[index];
        rangeEntries.add(entry);
        digest =
            HashCommon.murmurHash3(HashCommon.murmurHash3(digest + entry.oid()) + entry.digest());
        objectCount += entry.exists() ? 1 : 0;
        hasDamage |= entry.digest() == 0;
      }
    }
    return new Result(
        endOid,
        digest,
        objectCount,
        storedBytes,
        hasDamage || request.listsEntries() ? rangeEntries : List.of(),
        danglingReferences.stream()
            .filter(reference -> reference.oid() < endOid)
            .sorted(Comparator.comparingLong(DanglingReference::oid))
            .toList());
  }
}
