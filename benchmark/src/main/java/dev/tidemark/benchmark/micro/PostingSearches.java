package dev.tidemark.benchmark.micro;

import dev.tidemark.tree.KeyIntersection;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapQuery;
import dev.tidemark.tree.TreeNode;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.jspecify.annotations.Nullable;

/** Times the searches of the {@code publishing} workload on one thread: the newest ten matches. */
final class PostingSearches {
  private static final int SEARCH_COUNT = 20_000;
  private static final int RESULT_COUNT = 10;

  private final SplittableRandom random = new SplittableRandom(2);
  private final UniformRandomProvider provider = random::nextLong;
  private final DiscreteSampler words =
      RejectionInversionZipfSampler.of(provider, PostingWorkload.WORD_COUNT, 1.1);
  private final Function<MapQuery, TreeNode> pageReader;

  PostingSearches(Function<MapQuery, TreeNode> pageReader) {
    this.pageReader = pageReader;
  }

  /** Prints the figures of searches for one word or for two. */
  void measureSearches(boolean intersects) throws IOException {
    long[] nanos = new long[SEARCH_COUNT];
    long resultCount = 0;
    long readCount = -ProcessCounters.readCounter("io", "syscr");
    long diskBytes = -ProcessCounters.readCounter("io", "read_bytes");
    for (int index = 0; index < SEARCH_COUNT; index++) {
      byte[] prefix = PostingWorkload.createPrefix(words.sample());
      byte[] otherPrefix = intersects ? PostingWorkload.createPrefix(words.sample()) : null;
      nanos[index] = -System.nanoTime();
      resultCount += countMatches(prefix, otherPrefix);
      nanos[index] += System.nanoTime();
    }
    readCount += ProcessCounters.readCounter("io", "syscr");
    diskBytes += ProcessCounters.readCounter("io", "read_bytes");
    Arrays.sort(nanos);
    System.out.printf(
        "%s: %d results; mean %.1f us, p50 %.1f, p99 %.1f; each %.1f read calls, %d bytes from the disk%n",
        intersects ? "two words" : "one word",
        resultCount,
        Arrays.stream(nanos).sum() / 1e3 / SEARCH_COUNT,
        nanos[SEARCH_COUNT / 2] / 1e3,
        nanos[SEARCH_COUNT * 99 / 100] / 1e3,
        (double) readCount / SEARCH_COUNT,
        diskBytes / SEARCH_COUNT);
  }

  private int countMatches(byte[] prefix, byte @Nullable [] otherPrefix) {
    int count = 0;
    for (KeyInterval unread = KeyInterval.ofPrefix(prefix);
        count < RESULT_COUNT && !unread.isEmpty(); ) {
      MapQuery.Range range =
          new MapQuery.Range(unread, /* descending= */ true, RESULT_COUNT - count);
      MapQuery query =
          otherPrefix == null
              ? range
              : new MapQuery.Intersection(range, new KeyIntersection(prefix, otherPrefix));
      TreeNode page = pageReader.apply(query);
      count += page.getEntryCount();
      unread = new KeyInterval(prefix, page.lowKey());
    }
    return count;
  }
}
