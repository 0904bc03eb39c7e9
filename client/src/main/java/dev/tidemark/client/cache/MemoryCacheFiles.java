package dev.tidemark.client.cache;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Cache files on the heap, with injected faults, for simulation. Confined to one thread. */
public final class MemoryCacheFiles implements CacheFiles {
  private static final int SECTOR_BYTES = 128;

  private byte[] records = new byte[0];

  /** The contents after the last simulated power loss; the cache never syncs its records. */
  private byte[] durableRecords = new byte[0];

  private byte @Nullable [] checkpoint;
  private byte @Nullable [] previousCheckpoint;
  private String lineage = "";
  private boolean full;

  /** Makes every write fail, or succeed again. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** Returns the files as a killed process leaves them; its later writes do not reach the copy. */
  public MemoryCacheFiles copy() {
    MemoryCacheFiles copy = new MemoryCacheFiles();
    copy.records = records.clone();
    copy.durableRecords = durableRecords;
    copy.checkpoint = checkpoint;
    copy.previousCheckpoint = previousCheckpoint;
    copy.lineage = lineage;
    return copy;
  }

  /** Returns a copy that lacks random sectors of the records and perhaps the last checkpoint. */
  public MemoryCacheFiles copyAfterPowerLoss(RandomGenerator random) {
    MemoryCacheFiles copy = copy();
    byte[] durable = Arrays.copyOf(durableRecords, records.length);
    double lossProbability = random.nextDouble();
    for (int offset = 0; offset < records.length; offset += SECTOR_BYTES) {
      if (random.nextDouble() < lossProbability) {
        System.arraycopy(
            durable, offset, copy.records, offset, Math.min(SECTOR_BYTES, records.length - offset));
      }
    }
    copy.durableRecords = copy.records.clone();
    copy.checkpoint = random.nextBoolean() ? checkpoint : previousCheckpoint;
    copy.previousCheckpoint = copy.checkpoint;
    return copy;
  }

  /** Inverts one random bit of the records. */
  public void damageRecords(RandomGenerator random) {
    if (records.length > 0) {
      records[random.nextInt(records.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }
  }

  @Override
  public void setRecordsLength(long sizeBytes) {
    records = Arrays.copyOf(records, Math.toIntExact(sizeBytes));
  }

  @Override
  public void readRecords(long offset, MemorySegment target) {
    MemorySegment.copy(MemorySegment.ofArray(records), offset, target, 0, target.byteSize());
  }

  @Override
  public void writeRecords(long offset, MemorySegment source) throws IOException {
    checkSpace();
    MemorySegment.copy(source, 0, MemorySegment.ofArray(records), offset, source.byteSize());
  }

  @Override
  public @Nullable InputStream openCheckpoint() {
    return checkpoint == null ? null : new ByteArrayInputStream(checkpoint);
  }

  @Override
  public void replaceCheckpoint(CheckpointWriter writer) throws IOException {
    checkSpace();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    writer.writeTo(output);
    previousCheckpoint = checkpoint;
    checkpoint = output.toByteArray();
  }

  @Override
  public void deleteCheckpoint() {
    previousCheckpoint = checkpoint;
    checkpoint = null;
  }

  @Override
  public List<byte[]> readSharedCheckpoints(int maxBytes) throws IOException {
    try (InputStream input = openCheckpoint()) {
      return input == null ? List.of() : List.of(input.readNBytes(maxBytes));
    }
  }

  @Override
  public String readLineage() {
    return lineage;
  }

  @Override
  public List<String> readSharedLineages() {
    return List.of(lineage);
  }

  @Override
  public void replaceLineage(String text) throws IOException {
    checkSpace();
    lineage = text;
  }

  @Override
  public void close() {}

  private void checkSpace() throws IOException {
    if (full) {
      throw new IOException("No space left on the simulated device");
    }
  }
}
