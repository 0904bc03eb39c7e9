import dev.tidemark.base.io.FileTrees;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.storage.OidBatch;
import dev.tidemark.storage.segment.SegmentObjectStore;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/**
 * Measures an object store without a server. Run it from a checkout's root:
 *
 * <pre>
 * java -cp "$(bin/build)/*" experiments/store-costs/StoreCosts.java NEW_DIRECTORY checkpoints OBJECT_COUNT
 * java -cp "$(bin/build)/*" experiments/store-costs/StoreCosts.java NEW_DIRECTORY ordered|shuffled OBJECT_COUNT
 * </pre>
 */
public final class StoreCosts {
  private static final Random RANDOM = new Random(1);
  private static final int CHECKPOINT_COUNT = 300;
  private static final int COMMIT_OBJECTS = 10_000;

  public static void main(String[] arguments) {
    Path directory = Path.of(arguments[0]);
    if (directory.toFile().exists()) {
      throw new IllegalArgumentException("The directory " + directory + " exists already");
    }
    int objectCount = Integer.parseInt(arguments[2]);
    try (SegmentObjectStore store = SegmentObjectStore.open(directory)) {
      if (arguments[1].equals("checkpoints")) {
        measureCheckpoints(store, directory, objectCount);
      } else {
        measureScan(store, objectCount, arguments[1].equals("shuffled"));
      }
    } finally {
      FileTrees.deleteTree(directory);
    }
  }

  private static void measureCheckpoints(SegmentObjectStore store, Path directory, int objectCount) {
    writeObjects(store, LongStream.range(0, objectCount), 1);
    for (int changeCount : new int[] {100, 6_000, 30_000}) {
      long totalBytes = 0;
      long maxBytes = 0;
      int maxFileCount = 0;
      for (int round = 0; round < CHECKPOINT_COUNT; round++) {
        writeObjects(store, RANDOM.longs(0, objectCount).distinct().limit(changeCount), 1);
        File[] files = directory.toFile().listFiles((_, name) -> name.matches("\\p{XDigit}+\\.index"));
        Arrays.sort(files);
        long newestBytes = files[files.length - 1].length();
        totalBytes += newestBytes;
        maxBytes = Math.max(maxBytes, newestBytes);
        maxFileCount = Math.max(maxFileCount, files.length);
      }
      System.out.printf(
          "%d changes: mean %d KB, max %d KB, at most %d files%n",
          changeCount, totalBytes / CHECKPOINT_COUNT / 1000, maxBytes / 1000, maxFileCount);
    }
  }

  private static void measureScan(SegmentObjectStore store, int objectCount, boolean shuffles) {
    List<Long> oids = new ArrayList<>(LongStream.range(0, objectCount).boxed().toList());
    if (shuffles) {
      Collections.shuffle(oids, RANDOM);
    }
    writeObjects(store, oids.stream().mapToLong(Long::longValue), 5000);
    List<OidBatch> batches = new ArrayList<>();
    for (long oid = 0; oid < objectCount; oid = batches.getLast().endOid()) {
      batches.add(OidBatch.selectBatch(store, oid, objectCount, 4 << 20));
    }
    for (int concurrency : new int[] {32, 16, 32}) {
      LongAdder sizeBytes = new LongAdder();
      long startNanos = System.nanoTime();
      batches.stream()
          .gather(
              Gatherers.mapConcurrent(
                  concurrency,
                  batch -> store.scanDevice(batch.oids(), version -> sizeBytes.add(version.envelope().length))))
          .forEach(_ -> {});
      System.out.printf("%d scans: %d MB/s%n", concurrency, 1000 * sizeBytes.sum() / (System.nanoTime() - startNanos));
    }
  }

  private static void writeObjects(SegmentObjectStore store, LongStream oids, int objectBytes) {
    byte[] data = new byte[objectBytes];
    RANDOM.nextBytes(data);
    byte[] envelope = Envelope.encode(data, new long[0]);
    oids.<WholeVersion>mapToObj(oid -> new Put(oid, envelope))
        .gather(Gatherers.windowFixed(COMMIT_OBJECTS))
        .forEach(writes -> store.apply(store.getLastTid() + 1, writes));
    store.sync();
  }
}
