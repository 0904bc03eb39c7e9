package dev.tidemark.client.blocking;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Message.DescribeObjects;
import dev.tidemark.protocol.ObjectDescription;
import dev.tidemark.protocol.Version;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Implements {@code ReadTransaction.loadVersionPrefix} for one transaction. A server sends all that
 * a load names, so this learns the stored sizes first and names only what fits
 * (journal/work-bounded-by-bytes.md).
 */
final class PrefixLoader {
  /** The reads of the transaction. */
  interface Source {
    /** Returns whether loading {@code oid} needs no round trip. */
    boolean isLocal(long oid);

    /** Makes those of {@code oids} local that fit one reply of a size that the server bounds. */
    void preloadObjects(long[] oids);

    List<ObjectDescription> describeObjects(long[] oids);

    /** Returns the versions without expanding them. */
    Version[] loadStoredVersions(long[] oids);
  }

  /** A server reads the objects of a preload one after another, and those of a load in parallel. */
  private static final int MAX_PRELOADED_OIDS = 64;

  private static final int MAX_KNOWN_SIZES = 4 * DescribeObjects.MAX_OIDS;

  /** Text expands less, so the first load of a transaction rarely exceeds its limit. */
  private static final double FIRST_EXPANSION_FACTOR = 4;

  private final Source source;
  private final Long2IntMap storedBytesByOid = new Long2IntOpenHashMap();

  /** The expanded size of the last load, divided by its described size. It is at least 1. */
  private double expansionFactor = FIRST_EXPANSION_FACTOR;

  PrefixLoader(Source source) {
    this.source = source;
  }

  /** Keeps the sizes of {@code objects}, which cannot change within a snapshot. */
  void recordSizes(List<ObjectDescription> objects) {
    if (storedBytesByOid.size() + objects.size() > MAX_KNOWN_SIZES) {
      storedBytesByOid.clear();
    }
    for (ObjectDescription object : objects.subList(0, Math.min(objects.size(), MAX_KNOWN_SIZES))) {
      storedBytesByOid.put(object.oid(), object.storedBytes());
    }
  }

  /** Returns the first versions, of which all but the last expand to less than {@code maxBytes}. */
  List<Version> loadPrefix(long maxBytes, long[] oids) {
    List<Version> prefix = new ArrayList<>();
    long remainingBytes = Math.max(1, maxBytes);
    boolean mayPreload = true;
    while (prefix.size() < oids.length && remainingBytes > 0) {
      int startIndex = prefix.size();
      long[] batch = {oids[startIndex]};
      if (!source.isLocal(oids[startIndex])) {
        if (remainingBytes < maxBytes / 2) {
          break; // The rest is not worth a round trip.
        }
        long[] missingOids = listFirstMissingOids(oids, startIndex);
        if (missingOids.length > 1) {
          if (mayPreload
              && missingOids.length <= MAX_PRELOADED_OIDS
              && !storedBytesByOid.containsKey(oids[startIndex])) {
            mayPreload = false;
            source.preloadObjects(missingOids);
            continue;
          }
          batch = selectBatch(oids, startIndex, (long) (remainingBytes / expansionFactor));
        }
      }
      Version[] versions = source.loadStoredVersions(batch);
      measureExpansion(versions);
      for (int index = 0; index < versions.length && remainingBytes > 0; index++) {
        prefix.add(versions[index]);
        remainingBytes -= getExpandedBytes(versions[index]);
      }
    }
    return prefix;
  }

  private long[] listFirstMissingOids(long[] oids, int startIndex) {
    return Arrays.stream(oids, startIndex, oids.length)
        .filter(oid -> !source.isLocal(oid))
        .limit(MAX_PRELOADED_OIDS + 1)
        .toArray();
  }

  /** Returns the OID at {@code startIndex}, and the next ones within {@code maxStoredBytes}. */
  private long[] selectBatch(long[] oids, int startIndex, long maxStoredBytes) {
    long storedBytes = findStoredBytes(oids, startIndex);
    int endIndex = startIndex + 1;
    while (endIndex < oids.length
        && (storedBytes += findStoredBytes(oids, endIndex)) <= maxStoredBytes) {
      endIndex++;
    }
    return Arrays.copyOfRange(oids, startIndex, endIndex);
  }

  private int findStoredBytes(long[] oids, int index) {
    if (!storedBytesByOid.containsKey(oids[index])) {
      int endIndex = Math.min(oids.length, index + DescribeObjects.MAX_OIDS);
      recordSizes(source.describeObjects(Arrays.copyOfRange(oids, index, endIndex)));
    }
    return storedBytesByOid.get(oids[index]);
  }

  private void measureExpansion(Version[] versions) {
    long storedBytes = 0;
    long expandedBytes = 0;
    for (Version version : versions) {
      if (storedBytesByOid.containsKey(version.oid())) {
        storedBytes += storedBytesByOid.get(version.oid());
        expandedBytes += getExpandedBytes(version);
      }
    }
    if (storedBytes > 0) {
      expansionFactor = Math.max(1, (double) expandedBytes / storedBytes);
    }
  }

  private static int getExpandedBytes(Version version) {
    byte[] envelope = version.envelope();
    return envelope == null ? 0 : Compression.getExpandedBytes(envelope);
  }
}
