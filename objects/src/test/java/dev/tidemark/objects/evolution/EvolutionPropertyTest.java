package dev.tidemark.objects.evolution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.evolution.RuleChecker.Location;
import dev.tidemark.objects.evolution.TypeGenerator.Change;
import dev.tidemark.objects.evolution.TypeGenerator.TypePair;
import dev.tidemark.testkit.EmbeddedServer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks on generated code versions that a value reads back equal or its write is refused, and that
 * a read gives what was stored or an error. {@code -Dtidemark.evolution.seeds=N} runs N seeds.
 */
class EvolutionPropertyTest {
  private static final int THREAD_COUNT = 32;
  private static final int PAIRS_PER_CHANGE = 6;
  private static final int VALUES_PER_PAIR = 3;
  private static final int VALUES_PER_BASIC_TYPE = 12;

  record Target(int number) {}

  private final Map<String, Integer> outcomeCounts = new ConcurrentHashMap<>();
  @TempDir private Path outputDirectory;
  private EmbeddedServer server;
  private TidemarkClient client;
  private List<Ref<Object>> references;
  private Random random;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("tidemark.evolution.seeds", 2));
  }

  @BeforeEach
  void startServer() {
    server = EmbeddedServer.start();
    client = server.createClientBuilder().connect();
    references =
        ObjectDatabase.open(client, Target.class)
            .run(tx -> List.of(tx.<Object>create(new Target(1)), tx.<Object>create(new Target(2))));
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @Test
  void everyPairOfBasicTypesFollowsTheRule() throws Exception {
    List<CodeVersion> versions = compileVersions(createGenerator(1, false).listBasicTypes(), false);
    runChecks(
        versions.size() * VALUES_PER_BASIC_TYPE,
        (checker, index) ->
            checker.checkValue(
                index % 2 == 0 ? Location.OBJECT : Location.MAP_VALUE,
                versions.get(index / VALUES_PER_BASIC_TYPE),
                versions,
                false));
    assertThat(outcomeCounts).containsKeys("read", "read refused", "write refused", "copy");
  }

  @Test
  void everyPairOfBasicKeyTypesFollowsTheRule() throws Exception {
    List<CodeVersion> versions = compileVersions(createGenerator(1, true).listBasicTypes(), true);
    runChecks(
        versions.size(),
        (checker, index) -> checker.checkKeys(versions.get(index), versions, false));
    assertThat(outcomeCounts).containsKeys("keys", "keys refused");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void changedValueTypesFollowTheRule(long seed) throws Exception {
    TypeGenerator generator = createGenerator(seed, false);
    List<TypePair> pairs = new ArrayList<>();
    for (Change change : Change.values()) {
      for (int index = 0; index < PAIRS_PER_CHANGE; index++) {
        TypePair pair = generator.createPair(change);
        pairs.add(index % 2 == 0 ? pair : generator.addComponents(pair));
      }
    }
    List<CodeVersion> versions = compilePairs(pairs, false);
    runChecks(
        pairs.size(),
        (checker, index) -> {
          CodeVersion oldCode = versions.get(2 * index);
          CodeVersion newCode = versions.get(2 * index + 1);
          for (Location location : Location.values()) {
            for (int round = 0; round < VALUES_PER_PAIR; round++) {
              checker.checkValue(
                  location, oldCode, List.of(newCode), pairs.get(index).change().isCompatible());
              checker.checkValue(location, newCode, List.of(oldCode), false);
            }
          }
        });
    assertThat(outcomeCounts)
        .containsKeys(
            "read", "read refused", "write refused", "copy", "replacement", "replacement refused");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void changedKeyTypesFollowTheRule(long seed) throws Exception {
    TypeGenerator generator = createGenerator(seed, true);
    EnumSet<Change> changes = EnumSet.allOf(Change.class);
    changes.removeAll(EnumSet.range(Change.WRAP_IN_OPTIONAL, Change.SET_TO_LIST));
    changes.removeAll(EnumSet.range(Change.ADD_SUBTYPE, Change.NARROW_SEALED_TYPE));
    List<TypePair> pairs =
        changes.stream()
            .flatMap(
                change ->
                    Stream.generate(() -> generator.createPair(change)).limit(PAIRS_PER_CHANGE))
            .toList();
    List<CodeVersion> versions = compilePairs(pairs, true);
    runChecks(
        pairs.size(),
        (checker, index) -> {
          Change change = pairs.get(index).change();
          boolean changesLayout =
              change == Change.ADD_COMPONENT || change == Change.REORDER_COMPONENTS;
          CodeVersion oldCode = versions.get(2 * index);
          CodeVersion newCode = versions.get(2 * index + 1);
          checker.checkKeys(oldCode, List.of(newCode), change.isCompatible() && !changesLayout);
          checker.checkKeys(newCode, List.of(oldCode), false);
        });
    assertThat(outcomeCounts).containsKeys("keys", "keys refused");
  }

  /** Runs the checks concurrently, so that their commits share syncs. Each has its own seed. */
  private void runChecks(int checkCount, ObjIntConsumer<RuleChecker> check) throws Exception {
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      List<Future<?>> results = new ArrayList<>();
      for (int index = 0; index < checkCount; index++) {
        int checkIndex = index;
        ValueGenerator values = new ValueGenerator(new Random(random.nextLong()), references);
        results.add(
            executor.submit(
                () -> check.accept(new RuleChecker(values, outcomeCounts), checkIndex)));
      }
      for (Future<?> result : results) {
        result.get();
      }
    }
  }

  private TypeGenerator createGenerator(long seed, boolean generatesKeys) {
    random = new Random(seed);
    return new TypeGenerator(random, generatesKeys);
  }

  private List<CodeVersion> compilePairs(List<TypePair> pairs, boolean areKeys) throws Exception {
    return compileVersions(
        pairs.stream().flatMap(pair -> Stream.of(pair.oldType(), pair.newType())).toList(),
        areKeys);
  }

  private List<CodeVersion> compileVersions(List<TypeModel> types, boolean areKeys)
      throws Exception {
    return CodeVersion.compileVersions(types, areKeys, outputDirectory, client);
  }
}
