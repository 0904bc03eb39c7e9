package dev.tidemark.client.blocking;

import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a transaction reads the elements of one sequence in order, and then fetches the next
 * ones with each miss. A sequence is the references of an object or a leaf that it has read, or the
 * OIDs themselves. A miss on an object that an element refers to counts for that element, and makes
 * the fetches follow references. Their size grows with the run, so a wrong guess costs little.
 */
final class ReadAhead {
  /** A shorter list gains nothing, since its first two misses only show the pattern. */
  static final int MIN_SEQUENCE_LENGTH = 4;

  /** The transaction's objects. */
  interface Source {
    /** Returns whether reading {@code oid} needs no round trip. */
    boolean isLocal(long oid);

    /** Like {@link ReadTransaction#preload}, and returns what it fetched. */
    List<Version> fetchObjects(long[] oids, int referenceDepth);
  }

  private record Parent(long oid, long[] referencedOids) {}

  private static final long NONE = -1;
  private static final int MAX_SEQUENCES = 16;
  private static final int MAX_PARENTS = 8;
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
  private final OidRun consecutiveOids = new OidRun();

  /** The latest objects with references that the transaction read, the newest first. */
  private final Deque<Parent> parents = new ArrayDeque<>(MAX_PARENTS);

  /** A run that reached the end of its list. The next list may continue it, as leaves do. */
  private @Nullable Run completedRun;

  ReadAhead(Source source) {
    this.source = source;
  }

  /** Notes that the transaction has read {@code oid}. */
  void addObject(long oid, long[] referencedOids) {
    int length = referencedOids.length;
    if (length >= MIN_SEQUENCE_LENGTH) {
      addSequence(length, oid, () -> referencedOids);
    }
    if (length > 0 && length <= MAX_SEARCHED_OIDS) {
      if (parents.size() == MAX_PARENTS) {
        parents.removeLast();
      }
      parents.addFirst(new Parent(oid, referencedOids));
    }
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
              .min(Comparator.comparingInt(list -> list.length))
              .orElseThrow());
    }
    lists.add(new ListRun(length, fingerprint, oids));
  }

  /** Reports that {@code missedOid} is about to be loaded, and may fetch it with what follows. */
  void handleMiss(long missedOid) {
    long oidRunElement = missedOid;
    int oidRunDepth = 0;
    long element = missedOid;
    for (int depth = 0; depth <= MAX_REFERENCE_DEPTH && element != NONE; depth++) {
      for (ListRun list : lists.reversed()) {
        long index = list.findIndex(element);
        if (index != NONE && list.handleMiss(missedOid, index, depth)) {
          return;
        }
      }
      if (consecutiveOids.isNear(element) && !consecutiveOids.isNear(oidRunElement)) {
        oidRunElement = element;
        oidRunDepth = depth;
      }
      element = findParent(element);
    }
    consecutiveOids.handleMiss(missedOid, oidRunElement, oidRunDepth);
  }

  private long findParent(long oid) {
    for (Parent parent : parents) {
      for (long referencedOid : parent.referencedOids()) {
        if (referencedOid == oid) {
          return parent.oid();
        }
      }
    }
    return NONE;
  }

  private static long selectValid(long oid) {
    return oid >= 0 && oid <= Limits.MAX_OID ? oid : NONE;
  }

  /** The misses in one sequence. */
  private abstract class Run {
    long lastIndex = NONE;
    int step = 1;
    int orderedMissCount;
    int window = FIRST_WINDOW;
    int referenceDepth;
    private int fetchedCount;

    /** Returns {@link #NONE} outside the sequence. */
    abstract long getOid(long index);

    /** Returns whether the misses so far justify a fetch. */
    abstract boolean isEstablished();

    /** Returns whether {@code index} is at most a few elements beyond the last fetch. */
    final boolean isNear(long index) {
      return lastIndex != NONE
          && Math.abs(index - lastIndex) <= fetchedCount + MAX_SKIPPED_MISSES + 1;
    }

    /**
     * Returns whether it fetched ahead.
     *
     * @param depth the number of references from the element at {@code index} to {@code missedOid}
     */
    boolean handleMiss(long missedOid, long index, int depth) {
      if (index == lastIndex && depth <= referenceDepth) {
        return false;
      }
      if (index != lastIndex && lastIndex != NONE) {
        if (followsLastMiss(index, depth)) {
          orderedMissCount++;
        } else {
          orderedMissCount = Math.min(orderedMissCount, 0);
          window = FIRST_WINDOW;
          fetchedCount = 0;
          referenceDepth = 0;
        }
      }
      lastIndex = index;
      referenceDepth = Math.max(referenceDepth, depth);
      if (!isEstablished()) {
        return false;
      }
      fetchWindow(missedOid);
      return true;
    }

    private boolean followsLastMiss(long index, int depth) {
      step = Long.signum(index - lastIndex);
      // Only a list's own cached elements show that a longer distance was read too.
      if (!isNear(index)
          && (depth > 0
              || this instanceof OidRun
              || Math.abs(index - lastIndex) > MAX_SEARCHED_OIDS)) {
        return false;
      }
      int skippedCount = 0;
      for (long between = lastIndex + step; between != index; between += step) {
        long oid = getOid(between);
        if ((oid == NONE || !source.isLocal(oid)) && ++skippedCount > MAX_SKIPPED_MISSES) {
          return false;
        }
      }
      return true;
    }

    private void fetchWindow(long missedOid) {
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
      completedRun = getOid(lastIndex + (long) step * count) == NONE ? this : null;
      long fittingCount = count * TARGET_REPLY_BYTES / replyBytes;
      window = Math.clamp(Math.min(fittingCount, (long) WINDOW_GROWTH * window), 2, MAX_WINDOW);
      if (!source.isLocal(missedOid) && replyBytes < TARGET_REPLY_BYTES) {
        // The object is too large for a fetch, which then only added a round trip.
        orderedMissCount = -BACKOFF_MISSES;
        window = FIRST_WINDOW;
        completedRun = null;
      }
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
    boolean isEstablished() {
      return orderedMissCount > 0;
    }

    @Override
    boolean handleMiss(long missedOid, long index, int depth) {
      Run previous = completedRun;
      if (lastIndex == NONE
          && previous != null
          && (previous.step > 0 ? index : getOids().length - 1 - index) <= MAX_SKIPPED_MISSES) {
        orderedMissCount = 1;
        step = previous.step;
        window = previous.window;
        referenceDepth = previous.referenceDepth;
      }
      return super.handleMiss(missedOid, index, depth);
    }

    long findIndex(long oid) {
      long[] list = getOids();
      int searchedCount = Math.min(list.length, MAX_SEARCHED_OIDS);
      int index = (int) Math.max(0, lastIndex);
      for (int count = 0; count < searchedCount; count++) {
        if (list[index] == oid) {
          return index;
        }
        index += step;
        index = index < 0 ? list.length - 1 : index == list.length ? 0 : index;
      }
      if (list.length > searchedCount && longSearchCount++ < MAX_LONG_SEARCHES) {
        for (index = 0; index < list.length; index++) {
          if (list[index] == oid) {
            return index;
          }
        }
      }
      return NONE;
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
    boolean isEstablished() {
      return orderedMissCount > 2;
    }
  }
}
