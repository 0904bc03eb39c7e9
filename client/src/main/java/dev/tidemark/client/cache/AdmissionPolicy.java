package dev.tidemark.client.cache;

/**
 * Decides which records deserve space in the main log. Owned by the writer thread.
 *
 * <p>A record's value is the load time that it saves per byte: its repeated accesses times the cost
 * of a miss, divided by its size. An object that was read once has no value, which makes the cache
 * scan-resistant. Records at or above a threshold are admitted, and kept when they reach the tail.
 *
 * <p>An object that the server calls popular has a value without any access (I8). That value falls
 * unless the server repeats it, so the oldest hints yield first when popularity shifts.
 *
 * <p>Keeping a record means copying it, so feedback holds the kept fraction of the tail near a
 * target: kept bytes raise the threshold, while reclaimed and rejected bytes lower it.
 */
final class AdmissionPolicy {
  /** The size at which a load takes twice as long as a bare round trip. */
  private static final double BYTES_PER_ROUND_TRIP = 128 << 10;

  private static final double MIN_THRESHOLD = 1 / BYTES_PER_ROUND_TRIP;

  /** The change of the threshold's logarithm for one log's worth of weighted bytes. */
  private static final double GAIN = 4;

  private static final double REJECTION_WEIGHT = 0.02;

  /** A level of retention is worth one repeated access of an object of this size. */
  private static final double BYTES_PER_RETENTION_LEVEL = 512;

  /** The part of the kept records that may be retained ones, before the server's tolerance. */
  private static final double RETAINED_SHARE = 0.85;

  /** Expanding twice as many bytes, of which compression saves half, takes as long as a miss. */
  private static final double EXPANDED_BYTES_PER_MISS = 32 << 10;

  /** The threshold swings widely, and a record expanded at its low would be compressed again. */
  private static final double MIN_EXPANSION_FREQUENCY = 8;

  /** Frequencies saturate, so this one counts as unlimited. */
  private static final double MAX_EXPANSION_FREQUENCY = 64;

  private final FrequencySketch sketch;
  private final long retentionBytes;
  private final double targetKeptFraction;
  private final double gainPerByte;
  private double threshold = MIN_THRESHOLD;

  AdmissionPolicy(FrequencySketch sketch, long capacityBytes, boolean fullyBuffered) {
    this.sketch = sketch;
    // On disk every kept byte is written again; in memory it costs only a copy.
    targetKeptFraction = fullyBuffered ? 0.75 : 0.5;
    gainPerByte = GAIN / capacityBytes;
    retentionBytes = (long) (RETAINED_SHARE * targetKeptFraction * capacityBytes);
  }

  long getRetentionBytes() {
    return retentionBytes;
  }

  boolean isValuable(RecordHeader header) {
    double repeatCount = Math.max(0, sketch.getFrequency(header.oid()) - 1);
    return repeatCount * (1.0 / header.getRecordBytes() + 1 / BYTES_PER_ROUND_TRIP)
            + sketch.getRetentionLevel(header.oid()) / BYTES_PER_RETENTION_LEVEL
        >= threshold;
  }

  /**
   * Returns whether the expansions that a plain record of {@code oid} saves, times {@code margin},
   * take longer than the misses that its extra bytes cause.
   */
  boolean isWorthExpanding(long oid, double margin) {
    double minFrequency =
        Math.clamp(
            threshold * EXPANDED_BYTES_PER_MISS, MIN_EXPANSION_FREQUENCY, MAX_EXPANSION_FREQUENCY);
    return (sketch.getFrequency(oid) + 1) * margin >= minFrequency;
  }

  void recordKept(int recordBytes) {
    threshold *= 1 + gainPerByte * recordBytes * (1 - targetKeptFraction);
  }

  void recordReclaimed(int recordBytes) {
    lowerThreshold(recordBytes * targetKeptFraction);
  }

  void recordRejected(int recordBytes) {
    lowerThreshold(recordBytes * REJECTION_WEIGHT);
  }

  private void lowerThreshold(double weightedBytes) {
    threshold = Math.max(MIN_THRESHOLD, threshold / (1 + gainPerByte * weightedBytes));
  }
}
