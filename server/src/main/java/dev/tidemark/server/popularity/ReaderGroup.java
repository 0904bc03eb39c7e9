package dev.tidemark.server.popularity;

import dev.tidemark.protocol.Message.PopularOids;
import dev.tidemark.protocol.Message.ReadReport;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;

/**
 * Counts the reads and writes of the objects that one set of similar clients shares, and ranks them
 * by reads per byte. Confined to the tracker's rounds.
 *
 * <p>Counts decay slowly, because a whole fleet reads a typical inner node only every few seconds.
 * They still follow a shift at once: a newly popular object passes such a node within seconds, and
 * an old one loses its count as soon as its reads fall significantly short of it.
 */
final class ReaderGroup {
  /** The heap of one counted object, with its share of two rankings. */
  static final int ENTRY_BYTES = 128;

  /** A size of an object that is never ranked, unless it is written again. */
  static final int UNRANKABLE = -1;

  private static final int UNKNOWN_SIZE = 0;
  private static final int RECORD_OVERHEAD_BYTES = 40;

  /** A cache has one index entry for this many bytes, so a smaller object costs no less. */
  private static final int MIN_RECORD_BYTES = 512;

  private static final double HALF_LIFE_SECONDS = 180;
  private static final float MIN_RANKED_READ_COUNT = 2.5f;

  /** The least number of an object's readers, relative to what evenly spread reads would give. */
  private static final float MIN_READER_FRACTION = 0.25f;

  /** A count is cut to this fraction once reads stay below this fraction of what it predicts. */
  private static final float SHIFT_FRACTION = 0.25f;

  /** The shortfall that proves a shift. By chance it has a probability of about 1 in 1,000. */
  private static final float MAX_READ_DEFICIT = 2.5f;

  /** The top tier starts at a millionth of the reads per byte, so it holds 1 MB at most. */
  private static final double TIER_OFFSET = 143;

  private static final double TIERS_PER_DOUBLING = 4;
  private static final long REPEAT_MILLIS = 1000L * PopularOids.REPEAT_SECONDS;

  /** The totals of one tier's objects. */
  static final class Tier {
    int objectCount;
    long sizeBytes;
    double readCount;
    int roundWriteCount;
  }

  private static final class Entry {
    final long oid;
    long announcedMillis;

    /** One bit for each reader, by its ID. */
    long readerBits;

    float readCount;
    float writeCount;
    float readDeficit;
    int roundReadCount;
    int sizeBytes = UNKNOWN_SIZE;
    byte tier = Ranking.NO_TIER;

    Entry(long oid) {
      this.oid = oid;
    }
  }

  /** Distinguishes the groups that exist at one time. */
  final int index;

  final Tier[] tiers = new Tier[Ranking.TIER_COUNT];
  private final Long2ObjectOpenHashMap<Entry> entriesByOid = new Long2ObjectOpenHashMap<>();
  private final List<Entry> entries = new ArrayList<>();
  private double totalReadCount;
  private long roundReadCount;
  private double sampledReadCount;
  private double reportedReadCount;

  ReaderGroup(int index) {
    this.index = index;
    Arrays.setAll(tiers, _ -> new Tier());
  }

  int getEntryCount() {
    return entries.size();
  }

  boolean containsObject(long oid) {
    return entriesByOid.containsKey(oid);
  }

  /** Starts to count {@code oid}, with the read that another client has reported. */
  void addObject(long oid, int previousReaderId) {
    Entry entry = new Entry(oid);
    entry.readerBits = getReaderBit(previousReaderId);
    if (entriesByOid.putIfAbsent(oid, entry) == null) {
      entry.roundReadCount++;
      roundReadCount++;
      entries.add(entry);
    }
  }

  /** Returns false if {@code oid} is not counted. */
  boolean recordRead(long oid, Reader reader) {
    Entry entry = entriesByOid.get(oid);
    if (entry == null) {
      return false;
    }
    entry.roundReadCount++;
    roundReadCount++;
    entry.readerBits |= getReaderBit(reader.id);
    if (entry.tier != Ranking.NO_TIER) {
      reader.addTierRead(entry.tier);
    }
    return true;
  }

  void addReads(int sampledCount, int totalCount) {
    sampledReadCount += sampledCount;
    reportedReadCount += totalCount;
  }

  void recordWrite(long oid) {
    Entry entry = entriesByOid.get(oid);
    if (entry != null) {
      entry.writeCount++;
      entry.sizeBytes = UNKNOWN_SIZE;
      if (entry.tier != Ranking.NO_TIER) {
        tiers[entry.tier].roundWriteCount++;
      }
    }
  }

  /**
   * Adds the round's reads to the counts, and assigns the tiers.
   *
   * @param minReadCount an object with a lower count is forgotten
   * @param sizes returns an object's stored size, or {@link #UNRANKABLE}
   */
  void rankObjects(
      long nowMillis,
      double elapsedSeconds,
      int readerCount,
      float minReadCount,
      LongToIntFunction sizes) {
    float decay = (float) Math.pow(0.5, elapsedSeconds / HALF_LIFE_SECONDS);
    float minReadsPerCount =
        (float) (SHIFT_FRACTION * roundReadCount / Math.max(1, totalReadCount));
    totalReadCount = 0;
    roundReadCount = 0;
    sampledReadCount *= decay;
    reportedReadCount *= decay;
    for (Entry entry : entries) {
      updateCounts(entry, decay, minReadsPerCount);
      totalReadCount += entry.readCount;
    }
    if (entries.removeIf(entry -> entry.readCount < minReadCount && removeMapping(entry))) {
      entriesByOid.trim(2 * entries.size());
    }
    for (Tier tier : tiers) {
      tier.objectCount = 0;
      tier.sizeBytes = 0;
      tier.readCount = 0;
    }
    double maxWritesPerRead =
        Reader.MAX_PUSHES_PER_READ
            * Math.max(1, reportedReadCount / Math.max(1, sampledReadCount))
            / Math.max(1, readerCount);
    for (Entry entry : entries) {
      assignTier(entry, nowMillis, readerCount, maxWritesPerRead, sizes);
    }
  }

  /** Returns the cost of preloading {@code tierMask}, as {@link ReadReport#preloadedBytes}. */
  private long sumPreloadBytes(long tierMask) {
    return IntStream.range(0, tiers.length)
        .filter(tier -> (tierMask >>> tier & 1) != 0)
        .mapToLong(
            tier ->
                tiers[tier].sizeBytes
                    + (long) tiers[tier].objectCount * ReadReport.PRELOAD_OVERHEAD_BYTES)
        .sum();
  }

  Selection createSelection(Ranking ranking, long tierMask) {
    return new Selection(index, ranking, tierMask, sumPreloadBytes(tierMask));
  }

  /** Returns the objects of the tiers in {@code tierMask}, and ends the round. */
  Ranking createRanking(long tierMask, long nowMillis) {
    Ranking.Builder builder = new Ranking.Builder(nowMillis - REPEAT_MILLIS);
    if (tierMask != 0) {
      for (Entry entry : entries) {
        if (entry.tier != Ranking.NO_TIER && (tierMask >>> entry.tier & 1) != 0) {
          builder.addObject(entry.oid, entry.tier, entry.announcedMillis);
        }
      }
    }
    for (Tier tier : tiers) {
      tier.roundWriteCount = 0;
    }
    return builder.build();
  }

  private boolean removeMapping(Entry entry) {
    entriesByOid.remove(entry.oid);
    return true;
  }

  /** A cumulative sum of the missing reads detects that the object's popularity has ended. */
  private static void updateCounts(Entry entry, float decay, float minReadsPerCount) {
    entry.readDeficit =
        Math.max(0, entry.readDeficit + entry.readCount * minReadsPerCount - entry.roundReadCount);
    if (entry.readDeficit > MAX_READ_DEFICIT) {
      entry.readDeficit = 0;
      entry.readCount *= SHIFT_FRACTION;
    }
    entry.readCount = entry.readCount * decay + entry.roundReadCount;
    entry.writeCount *= decay;
    entry.roundReadCount = 0;
  }

  /** Returns false if a few clients make all the reads, so that the others would gain nothing. */
  private static boolean isWidelyRead(Entry entry, int readerCount) {
    float bitCount = Math.min(readerCount, Long.SIZE);
    float expectedBitCount = bitCount * entry.readCount / (bitCount + entry.readCount);
    return Long.bitCount(entry.readerBits) >= MIN_READER_FRACTION * expectedBitCount;
  }

  private static long getReaderBit(int readerId) {
    return 1L << (readerId % Long.SIZE);
  }

  private void assignTier(
      Entry entry,
      long nowMillis,
      int readerCount,
      double maxWritesPerRead,
      LongToIntFunction sizes) {
    boolean ranked = entry.tier != Ranking.NO_TIER;
    boolean eligible =
        entry.readCount >= (ranked ? MIN_RANKED_READ_COUNT / 2 : MIN_RANKED_READ_COUNT)
            && entry.writeCount <= entry.readCount * maxWritesPerRead * (ranked ? 2 : 1)
            && isWidelyRead(entry, readerCount);
    if (eligible && entry.sizeBytes == UNKNOWN_SIZE) {
      entry.sizeBytes = sizes.applyAsInt(entry.oid);
    }
    if (!eligible || entry.sizeBytes <= 0) {
      entry.tier = Ranking.NO_TIER;
      return;
    }
    int recordBytes = Math.max(MIN_RECORD_BYTES, entry.sizeBytes + RECORD_OVERHEAD_BYTES);
    double level =
        TIER_OFFSET
            + TIERS_PER_DOUBLING
                * Math.log(entry.readCount / totalReadCount / recordBytes)
                / Math.log(2);
    int previousTier = entry.tier;
    // Counts are noisy, and each crossing of a client's lowest tier costs it a preload.
    if (!ranked || level >= previousTier + 2 || level < previousTier - 2) {
      entry.tier = (byte) Math.clamp((long) level, 0, Ranking.TIER_COUNT - 1);
    }
    // The jitter spreads the repetitions of objects that became popular together.
    long repeatMillis = REPEAT_MILLIS - (HashCommon.mix(entry.oid) >>> 1) % (REPEAT_MILLIS / 4);
    if (entry.tier > previousTier || nowMillis - entry.announcedMillis >= repeatMillis) {
      entry.announcedMillis = nowMillis;
    }
    tiers[entry.tier].objectCount++;
    tiers[entry.tier].sizeBytes += recordBytes;
    tiers[entry.tier].readCount += entry.readCount;
  }
}
