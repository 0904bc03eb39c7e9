package dev.tidemark.client;

import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a transaction misses the objects of one sequence in order, and then fetches the next
 * ones with each miss. A sequence is the references of an object or a leaf that it has read, or the
 * OIDs themselves. The number fetched grows with the run, so a wrong guess costs little.
 */
final class ReadAhead {
  /** A shorter list gains nothing, since its first two misses only show the pattern. */
  static final int MIN_SEQUENCE_LENGTH = 4;

  /** The transaction's objects. */
  interface Source {
    /** Returns whether reading {@code oid} needs no round trip. */
    boolean isLocal(long oid);

    /** Fetches the missing ones of {@code oids} with at most one round trip. */
    List<Version> fetchObjects(long[] oids, int referenceDepth);
  }

  private static final int MAX_SEQUENCES = 16;
  private static final int MAX_SKIPPED_MISSES = 2;
  private static final int BACKOFF_MISSES = 16;
  private static final int FIRST_WINDOW = 8;
  private static final int WINDOW_GROWTH = 4;
  private static final int MAX_WINDOW = 512;
  private static final int MAX_REFERENCE_DEPTH = 2;

  /** Below the server's limit, which would cut off the referenced objects first. */
  private static final long TARGET_REPLY_BYTES = 160 << 10;

  /** Bounds the search for an OID from the previous miss, and what unrelated misses cost. */
  private static final int MAX_SEARCHED_OIDS = 4096;

  private static final int MAX_LONG_SEARCHES = 3;

  private final Source source;
  private final List<ListRun> lists = new ArrayList<>();
  private final Run consecutiveOids = new OidRun();
  private long missCount;

  ReadAhead(Source source) {
    this.source = source;
  }

  /**
   * Notes about {@code length} OIDs that may be read in order. They are computed only after a miss.
   *
   * @param fingerprint recognizes a sequence that is noted again
   */
  void addSequence(int length, long fingerprint, Supplier<long[]> oids) {
    for (ListRun list : lists) {
      if (list.length == length && list.fingerprint == fingerprint) {
        return;
      }
    }
    if (lists.size() == MAX_SEQUENCES) {
      // The elements of a long list bring their own short ones, which must not displace it.
      lists.remove(
          lists.subList(0, MAX_SEQUENCES / 2).stream()
              .min(Comparator.comparingLong(list -> list.length))
              .orElseThrow());
    }
    lists.add(new ListRun(length, fingerprint, oids));
  }

  /** Reports that {@code oid} is about to be loaded, and may fetch it with its successors. */
  void handleMiss(long oid) {
    missCount++;
    for (int index = lists.size() - 1; index >= 0; index--) {
      if (lists.get(index).handleMiss(oid)) {
        return;
      }
    }
    consecutiveOids.handleMiss(oid);
  }

  private static long selectValid(long oid) {
    return oid >= 0 && oid <= Limits.MAX_OID ? oid : Run.NONE;
  }

  /** The misses in one sequence. */
  private abstract class Run {
    static final long NONE = -1;

    long lastIndex = NONE;
    private long lastMissNumber;
    int step = 1;
    private int orderedMissCount;
    private int window = FIRST_WINDOW;
    private int fetchedCount;
    private int referenceDepth;

    /** Returns {@link #NONE} outside the sequence. */
    abstract long getOid(long index);

    abstract long findIndex(long oid);

    /** Returns how many misses must each follow another before this fetches ahead. */
    abstract int getRequiredMissCount();

    /** Returns whether it fetched {@code oid}. */
    final boolean handleMiss(long oid) {
      long index = findIndex(oid);
      if (index == NONE) {
        return false;
      }
      if (followsLastMiss(index)) {
        orderedMissCount++;
      } else {
        orderedMissCount = Math.min(orderedMissCount, 0);
        window = FIRST_WINDOW;
        fetchedCount = 0;
        referenceDepth = 0;
      }
      long otherMissCount = missCount - lastMissNumber - 1;
      lastIndex = index;
      lastMissNumber = missCount;
      if (orderedMissCount < getRequiredMissCount()) {
        return false;
      }
      // About one further miss per element means that the loop follows their references.
      if (2 * otherMissCount > fetchedCount && fetchedCount > 0) {
        referenceDepth = Math.min(referenceDepth + 1, MAX_REFERENCE_DEPTH);
      }
      return fetchWindow(oid);
    }

    private boolean followsLastMiss(long index) {
      if (lastIndex == NONE
          || index == lastIndex
          || Math.abs(index - lastIndex) > getMaxDistance(fetchedCount)) {
        return false;
      }
      step = Long.signum(index - lastIndex);
      int skippedCount = 0;
      for (long between = lastIndex + step; between != index; between += step) {
        if (!source.isLocal(getOid(between)) && ++skippedCount > MAX_SKIPPED_MISSES) {
          return false;
        }
      }
      return true;
    }

    abstract int getMaxDistance(int previousWindow);

    private boolean fetchWindow(long oid) {
      long[] oids = new long[window];
      int count = 0;
      for (long index = lastIndex; count < window && getOid(index) != NONE; index += step) {
        oids[count++] = getOid(index);
      }
      long replyBytes = 1;
      for (Version version : source.fetchObjects(Arrays.copyOf(oids, count), referenceDepth)) {
        byte[] envelope = version.envelope();
        replyBytes += envelope == null ? 0 : envelope.length;
      }
      fetchedCount = count;
      if (source.isLocal(oid)) {
        long fittingCount = count * TARGET_REPLY_BYTES / replyBytes;
        window = Math.clamp(Math.min(fittingCount, (long) WINDOW_GROWTH * window), 2, MAX_WINDOW);
      } else {
        // The object is too large for a fetch, which then only added a round trip.
        orderedMissCount = -BACKOFF_MISSES;
      }
      return true;
    }
  }

  private final class ListRun extends Run {
    final int length;
    final long fingerprint;
    private final Supplier<long[]> supplier;
    private long @Nullable [] oids;
    private int longSearchCount;

    ListRun(int length, long fingerprint, Supplier<long[]> supplier) {
      this.length = length;
      this.fingerprint = fingerprint;
      this.supplier = supplier;
    }

    @Override
    long getOid(long index) {
      return index >= 0 && index < getOids().length ? selectValid(getOids()[(int) index]) : NONE;
    }

    @Override
    long findIndex(long oid) {
      long[] list = getOids();
      int searchedCount = Math.min(list.length, MAX_SEARCHED_OIDS);
      int start = (int) Math.max(0, lastIndex);
      for (int distance = 0; distance < searchedCount; distance++) {
        int index = Math.floorMod(start + step * distance, list.length);
        if (list[index] == oid) {
          return index;
        }
      }
      if (list.length > searchedCount && longSearchCount++ < MAX_LONG_SEARCHES) {
        for (int index = 0; index < list.length; index++) {
          if (list[index] == oid) {
            return index;
          }
        }
      }
      return NONE;
    }

    @Override
    int getRequiredMissCount() {
      return 1;
    }

    @Override
    int getMaxDistance(int previousWindow) {
      return MAX_SEARCHED_OIDS;
    }

    private long[] getOids() {
      if (oids == null) {
        oids = supplier.get();
      }
      return oids;
    }
  }

  /** Objects that were created together have consecutive OIDs, and are often read together. */
  private final class OidRun extends Run {
    @Override
    long getOid(long index) {
      return selectValid(index);
    }

    @Override
    long findIndex(long oid) {
      return oid;
    }

    @Override
    int getRequiredMissCount() {
      return 3;
    }

    @Override
    int getMaxDistance(int previousWindow) {
      return previousWindow + MAX_SKIPPED_MISSES + 1;
    }
  }
}
