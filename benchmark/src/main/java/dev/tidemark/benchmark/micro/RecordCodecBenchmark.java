package dev.tidemark.benchmark.micro;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.objects.PersistentSortedMap;
import dev.tidemark.objects.Ref;
import dev.tidemark.testkit.EmbeddedServer;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Times the encoding and decoding of records of several shapes, without the decoded cache and
 * without commits. It prints the median and the fastest round, per operation.
 */
public final class RecordCodecBenchmark {
  private static final int ROUND_COUNT = 41;
  private static final int WARM_UP_ROUND_COUNT = 20;
  private static final int OPERATIONS_PER_ROUND = 5000;
  private static final int OPERATIONS_PER_TRANSACTION = 50;

  record Small(String name, long balance) {}

  record Text(String text, List<Ref<Small>> links) {}

  record Scalars(UUID id, Instant time, LocalDate date, BigDecimal price, Optional<String> note) {}

  record Nested(List<Small> lines) {}

  record Keyed(Set<String> tags, Map<String, Long> counts) {}

  record Key(String word, long number) {}

  private RecordCodecBenchmark() {}

  public static void main(String[] arguments) {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      ObjectDatabase database =
          ObjectDatabase.open(client, 0, Text.class, Scalars.class, Nested.class, Keyed.class);
      Map<String, Consumer<ObjectTransaction>> operations = createOperations(database);
      Map<String, long[]> nanosByName = new LinkedHashMap<>();
      // Interleaved, so that the compiler sees every type, as in an application.
      for (int round = -WARM_UP_ROUND_COUNT; round < ROUND_COUNT; round++) {
        int index = Math.max(round, 0);
        operations.forEach(
            (name, operation) ->
                nanosByName.computeIfAbsent(name, _ -> new long[ROUND_COUNT])[index] =
                    timeRound(database, operation));
      }
      nanosByName.forEach(
          (name, nanos) -> {
            Arrays.sort(nanos);
            System.out.printf(
                Locale.ROOT,
                "%-14s %6d ns, fastest %6d ns%n",
                name,
                nanos[ROUND_COUNT / 2] / OPERATIONS_PER_ROUND,
                nanos[0] / OPERATIONS_PER_ROUND);
          });
    }
  }

  private static Map<String, Consumer<ObjectTransaction>> createOperations(
      ObjectDatabase database) {
    Small small = new Small("account", 500);
    Ref<Small> link = database.run(tx -> tx.create(small));
    Set<String> words =
        IntStream.range(0, 10).mapToObj(index -> "word" + index).collect(Collectors.toSet());
    Map<String, Consumer<ObjectTransaction>> operations = new LinkedHashMap<>();
    for (Object value :
        List.of(
            small,
            new Text("x".repeat(2000), words.stream().map(_ -> link).toList()),
            new Scalars(
                new UUID(1, 2),
                Instant.ofEpochMilli(1_800_000_000_123L),
                LocalDate.of(2027, 1, 15),
                new BigDecimal("19.90"),
                Optional.empty()),
            new Nested(words.stream().map(word -> new Small(word, 7)).toList()),
            new Keyed(words, words.stream().collect(Collectors.toMap(word -> word, _ -> 7L))))) {
      Ref<Object> reference = database.run(tx -> tx.create(value));
      String name = value.getClass().getSimpleName();
      operations.put("get " + name, tx -> tx.get(reference));
      operations.put("create " + name, tx -> tx.create(value));
      operations.put("set " + name, tx -> tx.set(reference, value));
    }
    PersistentSortedMap<Key, Small> map =
        database.run(tx -> PersistentSortedMap.create(tx, Key.class, Small.class));
    database.run(
        tx -> {
          words.forEach(word -> map.put(tx, new Key(word, 1), small));
        });
    operations.put("map get", tx -> map.get(tx, new Key("word5", 1)));
    operations.put("map put", tx -> map.put(tx, new Key("word5", 1), small));
    operations.put("map range", tx -> map.select(tx).stream().forEach(_ -> {}));
    return operations;
  }

  private static long timeRound(ObjectDatabase database, Consumer<ObjectTransaction> operation) {
    long startNanos = System.nanoTime();
    for (int count = 0; count < OPERATIONS_PER_ROUND; count += OPERATIONS_PER_TRANSACTION) {
      try (ObjectTransaction tx = database.begin()) {
        for (int index = 0; index < OPERATIONS_PER_TRANSACTION; index++) {
          operation.accept(tx);
        }
      }
    }
    return System.nanoTime() - startNanos;
  }
}
