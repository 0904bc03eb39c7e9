package dev.tidemark.benchmark.batch;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/** Puts random keys into an uncached map. Each period has a new map. */
final class MapJob implements BatchJob {
  private static final int NODE_BYTES = 4096;

  /** {@code keySum} is the wrapping sum of the saved keys' first 8 bytes. */
  private record Target(MapHandle map, LongAdder keyCount, LongAdder keySum) {}

  private final TidemarkClient client;
  private final int keysPerCommit;
  private final List<Target> targets = new ArrayList<>();

  MapJob(TidemarkClient client, int keysPerCommit) {
    this.client = client;
    this.keysPerCommit = keysPerCommit;
  }

  @Override
  public void startPeriod() {
    MapHandle map = client.run((Transaction tx) -> tx.createUncachedMap(NODE_BYTES));
    targets.add(new Target(map, new LongAdder(), new LongAdder()));
  }

  @Override
  public long runTransaction(int threadIndex) {
    Target target = targets.getLast();
    long keySum =
        client.run(
            (Transaction tx) -> {
              MapWriter writer = tx.openMap(target.map(), NodeCache.NONE);
              long sum = 0;
              for (int index = 0; index < keysPerCommit; index++) {
                byte[] key = new byte[12];
                ThreadLocalRandom.current().nextBytes(key);
                writer.put(TreeEntry.ofKey(key));
                sum += ByteBuffer.wrap(key).getLong();
              }
              return sum;
            });
    target.keyCount().add(keysPerCommit);
    target.keySum().add(keySum);
    return keysPerCommit;
  }

  @Override
  public void verifyData() {
    for (Target target : targets) {
      long keyCount = 0;
      long keySum = 0;
      try (ReadTransaction tx = client.beginRead()) {
        EntryCursor cursor =
            tx.openMap(target.map(), NodeCache.NONE).openCursor(KeyInterval.ALL, false);
        for (TreeEntry entry = cursor.readNext(); entry != null; entry = cursor.readNext()) {
          keyCount++;
          keySum += ByteBuffer.wrap(entry.key()).getLong();
        }
      }
      BatchJob.checkAnswer(
          keyCount == target.keyCount().sum() && keySum == target.keySum().sum(),
          "The map has %s keys with the sum %s, expected %s keys with the sum %s"
              .formatted(keyCount, keySum, target.keyCount(), target.keySum()));
    }
  }
}
