package dev.tidemark.benchmark.scenario;

import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Gives hundreds of clients on one machine a cache index of millions of entries.
 *
 * <p>One real client fills a small cache with the workload's objects, and the rest of its index
 * with absences, which need no record. Each client then starts from a copy of that cache. The
 * copies share the index checkpoint as a hard link, which is safe because a cache replaces that
 * file and never modifies it.
 */
final class LargeCaches {
  static final int BATCH_OIDS = 16_384;
  private static final String CHECKPOINT_FILE_NAME = "checkpoint";

  private final Testbed testbed;
  private final int entryCount;
  private final long firstPaddingOid;
  private final long paddingStride;

  /** Fills the template with {@code entryCount} absences, evenly spread over the given OIDs. */
  LargeCaches(Testbed testbed, int entryCount, long firstPaddingOid, long paddingOidCount) {
    this.testbed = testbed;
    this.entryCount = entryCount;
    this.firstPaddingOid = firstPaddingOid;
    this.paddingStride = Math.max(1, paddingOidCount / entryCount);
    testbed.log().accept("filling a cache with " + entryCount + " entries");
    try (Fleet template =
        testbed.connectFleet(
            "template",
            0,
            1,
            Fleet.MIN_CACHE_BYTES,
            builder -> limitEntries(builder, entryCount))) {
      template.warmCaches(testbed.workload(), Testbed.SEED, testbed.log());
      loadAll(Testbed.getClients(template).getFirst(), getPaddingOids());
    }
  }

  long[] getPaddingOids() {
    return LongStream.range(0, entryCount)
        .map(index -> firstPaddingOid + index * paddingStride)
        .toArray();
  }

  /** Configures a client of a copy. Checkpoints of all copies would write tens of gigabytes. */
  void configure(TidemarkClientBuilder builder) {
    configure(builder, entryCount);
  }

  static void configure(TidemarkClientBuilder builder, int entryCount) {
    limitEntries(builder.cacheCheckpointInterval(Duration.ZERO), entryCount);
  }

  /** Leaves room for the workload's entries. */
  private static void limitEntries(TidemarkClientBuilder builder, int entryCount) {
    builder.cacheMaxEntryCount(entryCount + entryCount / 8 + 100_000);
  }

  /** Copies the template for the clients {@code name-0} to {@code name-(count - 1)}. */
  void createCopies(String name, int count) throws IOException {
    Path template = testbed.cacheDirectory().resolve("template-0");
    List<Path> sources;
    try (Stream<Path> paths = Files.walk(template)) {
      sources = paths.toList();
    }
    for (int index = 0; index < count; index++) {
      Path copy = testbed.cacheDirectory().resolve(name + "-" + index);
      for (Path source : sources) {
        Path target = copy.resolve(template.relativize(source));
        if (source.endsWith(CHECKPOINT_FILE_NAME)) {
          Files.createLink(target, source);
        } else if (Files.isDirectory(source)) {
          Files.createDirectory(target);
        } else {
          Files.copy(source, target);
          // Otherwise the kernel writes all copies in one burst, which stalls the servers' log.
          DurableFiles.syncFile(target);
        }
      }
    }
  }

  static void loadAll(TidemarkClient client, long[] oids) {
    try (ReadTransaction transaction = client.beginRead()) {
      for (int start = 0; start < oids.length; start += BATCH_OIDS) {
        transaction.loadVersions(
            Arrays.copyOfRange(oids, start, Math.min(oids.length, start + BATCH_OIDS)));
      }
    }
  }
}
