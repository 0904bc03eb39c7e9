package dev.tidemark.client.cache;

import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Version;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * A Jazzer target for a cache's files. Whatever damage they have, the cache opens, and each lookup
 * is a miss or exactly the version that was stored.
 *
 * <p>The input is a list of edits, {@code file:1 offset:2 mask:1}, to the files of a valid cache.
 * An edit inverts the bits of the mask, or with a mask of 0 truncates the checkpoint.
 */
public final class CacheFuzzer {
  private static final CacheLimits LIMITS = new CacheLimits(32 << 10, 256, 4 << 10);
  private static final HistoryPosition POSITION =
      new HistoryPosition(new UUID(1, 2), new UUID(3, 4), 1000);
  private static final List<Version> VERSIONS =
      LongStream.rangeClosed(1, 60).mapToObj(CacheFuzzer::createVersion).toList();
  private static final MemoryCacheFiles VALID_FILES = createValidFiles();

  private CacheFuzzer() {}

  /** Writes the seed corpus into the directory {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException {
    Files.write(Path.of(arguments[0], "edits"), new byte[] {0, 0, 9, 1, 1, 0, 90, 2});
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    countHitsAfterEdits(input);
  }

  static int countHitsAfterEdits(byte[] edits) throws IOException {
    MemoryCacheFiles files = VALID_FILES.copy();
    applyEdits(ByteBuffer.wrap(edits), files);
    int hitCount = 0;
    try (ObjectCache cache = openCache(files)) {
      Invariant.check(
          cache.getRecoveredPosition() == null || POSITION.equals(cache.getRecoveredPosition()),
          "the position is intact");
      for (Version stored : VERSIONS) {
        Version found = cache.get(stored.oid(), POSITION.tid());
        if (found != null) {
          hitCount++;
          Invariant.check(
              found.startTid() == stored.startTid()
                  && Arrays.equals(found.envelope(), stored.envelope()),
              "a hit is the stored version");
        }
      }
    }
    return hitCount;
  }

  private static void applyEdits(ByteBuffer edits, MemoryCacheFiles files) throws IOException {
    byte[] checkpoint;
    try (InputStream stream = files.openCheckpoint()) {
      checkpoint = stream.readAllBytes();
    }
    int checkpointLength = checkpoint.length;
    ByteBuffer records = ByteBuffer.allocate(Math.toIntExact(LIMITS.capacityBytes()));
    files.setRecordsLength(records.capacity());
    files.readRecords(0, MemorySegment.ofBuffer(records));
    while (edits.remaining() >= 4) {
      ByteBuffer target = edits.get() % 2 == 0 ? records : ByteBuffer.wrap(checkpoint);
      int offset = edits.getChar() % target.capacity();
      byte mask = edits.get();
      target.put(offset, (byte) (target.get(offset) ^ mask));
      checkpointLength = mask == 0 ? Math.min(checkpointLength, offset) : checkpointLength;
    }
    files.writeRecords(0, MemorySegment.ofBuffer(records));
    byte[] edited = Arrays.copyOf(checkpoint, checkpointLength);
    files.replaceCheckpoint(output -> output.write(edited));
  }

  private static MemoryCacheFiles createValidFiles() {
    MemoryCacheFiles files = new MemoryCacheFiles();
    try (ObjectCache cache = openCache(files)) {
      VERSIONS.forEach(cache::install);
      Invariant.check(cache.checkpoint(POSITION).join(), "the checkpoint is stored");
    }
    return files;
  }

  private static ObjectCache openCache(MemoryCacheFiles files) {
    return ObjectCaches.open(files, LIMITS, Runnable::run, new SplittableRandom(1));
  }

  private static Version createVersion(long oid) {
    byte[] data = new byte[(int) oid * 3];
    new Random(oid).nextBytes(data);
    return new Version(
        oid, oid * 10, Version.OPEN, oid % 10 == 0 ? null : Envelope.encode(data, new long[0]));
  }
}
