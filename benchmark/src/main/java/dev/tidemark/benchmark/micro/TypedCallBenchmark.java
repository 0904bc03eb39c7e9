package dev.tidemark.benchmark.micro;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.ChangeFeed;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectScan;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.objects.PersistentCounter;
import dev.tidemark.objects.PersistentSortedSet;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.ScanPosition;
import dev.tidemark.testkit.EmbeddedServer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Times each call of the typed layer on a small and a large input, against an embedded server. It
 * prints the median and the worst of five rounds, per operation.
 */
public final class TypedCallBenchmark {
  record WordKey(String word, Ref<String> article) {}

  private static final int ROUND_COUNT = 5;
  private static final long WARM_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int KEYS_PER_WORD = 50;
  private static final long CACHE_BYTES = 512 << 20;

  record Document(String text, List<Ref<Document>> links) {}

  private final EmbeddedServer server;
  private final ObjectDatabase database;
  private final SplittableRandom random = new SplittableRandom(1);

  /** Keeps results alive, so that the compiler cannot remove a call. */
  private volatile @Nullable Object lastResult;

  private TypedCallBenchmark(EmbeddedServer server, TidemarkClient client) {
    this.server = server;
    database = ObjectDatabase.open(client, CACHE_BYTES, Document.class);
  }

  public static void main(String[] arguments) {
    for (boolean large : new boolean[] {false, true}) {
      try (EmbeddedServer server = EmbeddedServer.start();
          TidemarkClient client =
              server.createClientBuilder().cacheSizeBytes(CACHE_BYTES).connect()) {
        TypedCallBenchmark benchmark = new TypedCallBenchmark(server, client);
        benchmark.measureRecords(large ? 1 << 20 : 2000, large ? 10_000 : 10);
        benchmark.measureBatchWork(large ? 200_000 : 1000);
        benchmark.measureSortedSet(large ? 1_000_000 : 1000);
        benchmark.measureCounter(large ? 400 : 1);
        System.out.println(benchmark.lastResult == null ? "no results" : "");
      }
    }
  }

  private void measureRecords(int textBytes, int linkCount) {
    String size = ", " + textBytes + " bytes and " + linkCount + " references";
    Document document = new Document("x".repeat(textBytes), createTargets(linkCount));
    Ref<Document> reference = database.run(tx -> tx.create(document));
    database.read(
        tx -> {
          measureLoop("get, decoded" + size, 1_000_000, () -> tx.get(reference));
        });
    measureLoop("read with one get" + size, 100_000, () -> database.read(tx -> tx.get(reference)));
    int count = 20_000_000 / (textBytes + 1000);
    ObjectDatabase.open(database.getClient(), 0, Document.class)
        .read(
            tx -> {
              measureLoop("get, cached bytes" + size, count, () -> tx.get(reference));
            });
    measureLoop(
        "update without commit" + size,
        count,
        () -> runAndAbort(tx -> tx.update(reference, same -> same)));
  }

  /** Creates objects to refer to, because a commit with a dangling reference is refused. */
  private List<Ref<Document>> createTargets(int count) {
    Document target = new Document("", List.of());
    return database.run(tx -> Stream.generate(() -> tx.create(target)).limit(count).toList());
  }

  private void measureBatchWork(int objectCount) {
    String size = ", " + objectCount + " objects of 500 bytes";
    ScanPosition before = database.planScan();
    Document document = new Document("x".repeat(500), List.of());
    List<Ref<Document>> references = new ArrayList<>();
    while (references.size() < objectCount) {
      references.addAll(
          database.run(tx -> Stream.generate(() -> tx.create(document)).limit(1000).toList()));
    }
    ScanPosition after = database.planScan();
    ScanPosition plan =
        new ScanPosition(after.snapshotTid(), references.getFirst().oid(), after.endOidExclusive());
    measureCold(
        "getAll, uncached" + size, objectCount, cold -> cold.read(tx -> tx.getAll(references)));
    measureCold("scan" + size, objectCount, cold -> countScannedBatches(cold, plan));
    IntStream.of(0, 1, 4)
        .forEach(scanCount -> measureMissesDuringScans(references, plan, scanCount));
    measureCold(
        "changesSince" + size,
        objectCount,
        cold -> {
          try (ChangeFeed<Document> feed =
              cold.changesSince(before.snapshotTid(), Document.class)) {
            return Stream.generate(feed::readBatch).takeWhile(batch -> !batch.isEmpty()).count();
          }
        });
  }

  /** Prints the latency of single uncached reads while the same client runs scans. */
  private void measureMissesDuringScans(
      List<Ref<Document>> references, ScanPosition plan, int scanCount) {
    AtomicBoolean stopped = new AtomicBoolean();
    try (TidemarkClient client = server.createClientBuilder().connect();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      ObjectDatabase cold = ObjectDatabase.open(client, Document.class);
      for (int index = 0; index < scanCount; index++) {
        executor.execute(
            () -> {
              while (!stopped.get()) {
                countScannedBatches(cold, plan);
              }
            });
      }
      long[] nanos =
          references.stream()
              .limit(1000)
              .mapToLong(reference -> timeRound(() -> cold.read(tx -> tx.get(reference))))
              .sorted()
              .toArray();
      stopped.set(true);
      System.out.printf(
          Locale.ROOT,
          "get, uncached, during %d scans: p50 %,d ns, p99 %,d ns%n",
          scanCount,
          nanos[500],
          nanos[990]);
    }
  }

  private static long countScannedBatches(ObjectDatabase database, ScanPosition plan) {
    try (ObjectScan<Document> scan = database.openScan(plan, Document.class)) {
      return Stream.generate(scan::readBatch).takeWhile(batch -> !batch.isEmpty()).count();
    }
  }

  private void measureSortedSet(int entryCount) {
    String size = ", " + entryCount + " entries";
    List<Ref<Document>> targets = createTargets(2 * KEYS_PER_WORD);
    List<WordKey> keys =
        IntStream.range(0, entryCount)
            .mapToObj(
                index ->
                    new WordKey(
                        "w" + (1_000_000 + index / KEYS_PER_WORD),
                        new Ref<>(targets.get(2 * (index % KEYS_PER_WORD)).oid())))
            .toList();
    Function<ObjectTransaction, PersistentSortedSet<WordKey>> build =
        tx -> {
          PersistentSortedSet<WordKey> created = PersistentSortedSet.create(tx, WordKey.class);
          created.buildFromSorted(tx, keys.stream());
          return created;
        };
    measure("buildFromSorted with commit" + size, entryCount, () -> database.run(build::apply));
    PersistentSortedSet<WordKey> set = database.run(build::apply);
    Supplier<WordKey> randomKey = () -> keys.get(random.nextInt(entryCount));
    database.read(
        tx -> {
          measure("checkStructure" + size, entryCount, () -> set.checkStructure(tx));
          measureLoop("contains" + size, 100_000, () -> set.contains(tx, randomKey.get()));
          measureLoop(
              "range of 10" + size,
              100_000,
              () -> set.select(tx).atLeast(randomKey.get()).stream().limit(10).toList());
          measure("whole range" + size, entryCount, () -> set.select(tx).stream().toList());
        });
    measureCold(
        "whole range, uncached" + size,
        entryCount,
        cold -> cold.read(tx -> set.select(tx).stream().toList()));
    measureCold(
        "preload of 300 keys, uncached" + size,
        300,
        cold ->
            cold.read(
                tx -> {
                  set.preload(tx, Stream.generate(randomKey).limit(300).toList());
                  return true;
                }));
    measure(
        "add without commit" + size,
        300,
        () ->
            runAndAbort(
                tx ->
                    Stream.generate(randomKey)
                        .limit(300)
                        .filter(
                            key ->
                                set.add(
                                    tx,
                                    new WordKey(key.word(), new Ref<>(key.article().oid() + 1))))
                        .count()));
    measure(
        "remove without commit" + size,
        300,
        () ->
            runAndAbort(
                tx ->
                    Stream.generate(randomKey)
                        .limit(300)
                        .filter(key -> set.remove(tx, key))
                        .count()));
    measure(
        "add with commit of 300" + size,
        300,
        () ->
            database.run(
                tx ->
                    Stream.generate(randomKey).limit(300).filter(key -> set.add(tx, key)).count()));
  }

  private void measureCounter(int writerCount) {
    PersistentCounter counter = database.run(PersistentCounter::create);
    List<ObjectTransaction> writers = Stream.generate(database::begin).limit(writerCount).toList();
    writers.forEach(tx -> counter.add(tx, 1));
    writers.forEach(ObjectTransaction::commit);
    String size = ", " + writerCount + " cells";
    measureLoop(
        "counter add without commit" + size,
        10_000,
        () ->
            runAndAbort(
                tx -> {
                  counter.add(tx, 1);
                  return true;
                }));
    database.read(
        tx -> {
          measureLoop("counter get" + size, 1000, () -> counter.get(tx));
        });
  }

  private Object runAndAbort(Function<ObjectTransaction, Object> body) {
    try (ObjectTransaction tx = database.begin()) {
      return body.apply(tx);
    }
  }

  private void measureLoop(String name, int count, Supplier<Object> operation) {
    measure(
        name,
        count,
        () -> {
          long resultCount = 0;
          for (int index = 0; index < count; index++) {
            resultCount += operation.get() != this ? 1 : 0;
          }
          return resultCount;
        });
  }

  private void measure(String name, int operationCount, Supplier<Object> round) {
    printRounds(name, operationCount, () -> timeRound(round));
  }

  /** Gives each round a new client, whose caches are empty. */
  private void measureCold(
      String name, int operationCount, Function<ObjectDatabase, Object> round) {
    printRounds(
        name,
        operationCount,
        () -> {
          try (TidemarkClient client =
              server.createClientBuilder().cacheSizeBytes(CACHE_BYTES).connect()) {
            ObjectDatabase cold = ObjectDatabase.open(client, Document.class);
            return timeRound(() -> round.apply(cold));
          }
        });
  }

  private long timeRound(Supplier<Object> round) {
    long startNanos = System.nanoTime();
    lastResult = round.get();
    return System.nanoTime() - startNanos;
  }

  private static void printRounds(String name, int operationCount, LongSupplier timedRound) {
    for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < WARM_UP_NANOS; ) {
      var _ = timedRound.getAsLong();
    }
    long[] nanos = LongStream.generate(timedRound).limit(ROUND_COUNT).sorted().toArray();
    System.out.printf(
        Locale.ROOT,
        "%-62s %,12.0f ns (worst %,.0f)%n",
        name,
        (double) nanos[ROUND_COUNT / 2] / operationCount,
        (double) nanos[ROUND_COUNT - 1] / operationCount);
  }
}
