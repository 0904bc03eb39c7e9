package dev.tidemark.benchmark.load;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.benchmark.workload.Workload;
import dev.tidemark.testkit.checker.HistoryEvent.Freshness;
import dev.tidemark.testkit.checker.HistoryRecorder;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This process's clients. Thread-safe. */
public final class Fleet implements FaultableClients, AutoCloseable {
  public static final long MIN_CACHE_BYTES = 4 << 20;
  private static final double CACHE_SHARE = 0.003;
  private static final int CONCURRENCY = 64;
  private static final int WARMING_BATCH_SIZE = 500;

  private final Driver driver;
  private final HistoryRecorder recorder;
  private final Dataset dataset;
  private final String namePrefix;
  private final int firstIndex;
  private final long cacheBytes;
  private final AtomicReferenceArray<@Nullable RecordingClient> clients;

  /** Connects the clients {@code firstIndex} to {@code firstIndex + size - 1}. */
  public Fleet(
      Driver driver,
      HistoryRecorder recorder,
      Dataset dataset,
      String namePrefix,
      int firstIndex,
      int size,
      long cacheBytes) {
    this.driver = driver;
    this.recorder = recorder;
    this.dataset = dataset;
    this.namePrefix = namePrefix;
    this.firstIndex = firstIndex;
    this.cacheBytes = cacheBytes;
    clients = new AtomicReferenceArray<>(size);
    try {
      if (size == 1) {
        // Opening a large cache on a virtual thread would take a carrier from running transactions.
        connectClient(0);
      } else {
        // Event loops take clients in turn, so the busy ones connect together to be spread evenly.
        IntStream.range(0, size)
            .boxed()
            .collect(Collectors.groupingBy(slot -> Workload.getClientWeight(firstIndex + slot)))
            .values()
            .forEach(
                slots ->
                    ParallelTasks.runAll(
                        CONCURRENCY, slots.size(), (_, index) -> connectClient(slots.get(index))));
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Returns the share of the database that each of the publisher's clients caches. */
  public static long getDefaultCacheBytes(long databaseBytes) {
    return Math.max(MIN_CACHE_BYTES, (long) (CACHE_SHARE * databaseBytes));
  }

  @Override
  public int getSize() {
    return clients.length();
  }

  /** Returns the number, among the clients of all processes, of the client in {@code slot}. */
  public int getClientIndex(int slot) {
    return firstIndex + slot;
  }

  @Override
  public String getClientName(int slot) {
    return namePrefix + "-" + getClientIndex(slot);
  }

  @Override
  public void closeClient(int slot) {
    getClient(slot).tryResolveOutcomes();
    getClient(slot).close();
  }

  @Override
  public void recordDisconnection(int slot, long startNanos, long endNanos) {
    getClient(slot).recordDisconnection(startNanos, endNanos);
  }

  /** Returns the client's latest instance, which is closed during a restart. */
  public RecordingClient getClient(int slot) {
    return Objects.requireNonNull(clients.get(slot));
  }

  /** Opens a new instance, with a new history, on the cache of the slot's closed instance. */
  @Override
  public void connectClient(int slot) {
    String name = getClientName(slot);
    DriverClient client = driver.connect(name, cacheBytes);
    clients.set(
        slot,
        new RecordingClient(name, client, recorder.openHistory(name), dataset, clients.get(slot)));
  }

  /**
   * Makes each client load the objects of renders until it has loaded as many distinct bytes as its
   * cache holds, or until renders find hardly anything new.
   */
  public void warmCaches(Workload workload, long seed, Consumer<String> log) {
    Progress progress = new Progress("warming caches", getSize(), log);
    ParallelTasks.runAll(
        CONCURRENCY,
        getSize(),
        (_, slot) -> {
          warmCache(slot, workload, new SplittableRandom(~seed - getClientIndex(slot)));
          progress.advance(1);
        });
  }

  private void warmCache(int slot, Workload workload, RandomGenerator random) {
    LongOpenHashSet loadedOids = new LongOpenHashSet();
    long loadedBytes = 0;
    int newCount = WARMING_BATCH_SIZE;
    while (loadedBytes < cacheBytes && newCount >= WARMING_BATCH_SIZE / 20) {
      LongLinkedOpenHashSet batch = new LongLinkedOpenHashSet();
      newCount = 0;
      for (int renders = 0;
          renders < WARMING_BATCH_SIZE && batch.size() < WARMING_BATCH_SIZE;
          renders++) {
        for (long oid :
            workload.createPlan(TransactionType.RENDER, getClientIndex(slot), random).readOids()) {
          batch.add(oid);
          if (loadedOids.add(oid)) {
            loadedBytes += dataset.getSizeBytes(oid);
            newCount++;
          }
        }
      }
      getClient(slot).readBatch(batch.toLongArray(), Freshness.DEFAULT);
    }
  }

  DriverClient.CacheCounts sumCacheCounts() {
    return IntStream.range(0, getSize())
        .mapToObj(slot -> getClient(slot).getDriverClient().getCacheCounts())
        .reduce(DriverClient.CacheCounts.ZERO, DriverClient.CacheCounts::add);
  }

  /** Resolves the unknown outcomes and disconnects. */
  @Override
  public void close() {
    ParallelTasks.runAll(
        CONCURRENCY,
        getSize(),
        (_, slot) -> {
          RecordingClient client = clients.getAndSet(slot, null);
          if (client != null) {
            client.resolveOutcomes();
            client.close();
          }
        });
  }
}
