package dev.tidemark.objects.evolution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.objects.PersistentSortedMap;
import dev.tidemark.objects.PersistentSortedSet;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.evolution.TypeGenerator.Change;
import dev.tidemark.objects.evolution.TypeGenerator.TypePair;
import dev.tidemark.testkit.EmbeddedServer;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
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
  private static final int PAIRS_PER_CHANGE = 6;
  private static final int VALUES_PER_PAIR = 3;
  private static final int VALUES_PER_BASIC_TYPE = 12;

  record Target(int number) {}

  /** Where a value is stored. */
  private enum Location {
    OBJECT,
    MAP_VALUE;

    Type getValueType(CodeVersion version) {
      return this == OBJECT ? version.objectType() : version.getElementType();
    }

    Ref<Object> createValue(CodeVersion version, ObjectTransaction tx, Object value) {
      if (this == OBJECT) {
        return tx.create(value);
      }
      // A handle that is read from its record has the declared value type.
      Object map = PersistentSortedMap.create(tx, Integer.class, String.class, 65_536);
      Ref<Object> holder = createHolder(version, tx, map);
      writeValue(tx, holder, value);
      return holder;
    }

    Object readValue(ObjectSnapshot snapshot, Ref<Object> reference) {
      return this == OBJECT
          ? snapshot.get(reference)
          : getMap(snapshot, reference).get(snapshot, 0).orElseThrow();
    }

    Object writeValue(ObjectTransaction tx, Ref<Object> reference, Object value) {
      if (this == OBJECT) {
        tx.set(reference, value);
      } else {
        getMap(tx, reference).put(tx, 0, value);
      }
      return value;
    }

    private static PersistentSortedMap<Integer, Object> getMap(
        ObjectSnapshot snapshot, Ref<Object> holder) {
      return getCollection(snapshot, holder);
    }
  }

  private final Map<String, Integer> outcomeCounts = new TreeMap<>();
  @TempDir private Path outputDirectory;
  private EmbeddedServer server;
  private TidemarkClient client;
  private List<Ref<Object>> references;
  private ValueGenerator values;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("tidemark.evolution.seeds", 1));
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
    for (CodeVersion writer : versions) {
      for (int index = 0; index < VALUES_PER_BASIC_TYPE; index++) {
        checkValue(Location.values()[index % 2], writer, versions, false);
      }
    }
    assertThat(outcomeCounts).containsKeys("read", "read refused", "write refused", "copy");
  }

  @Test
  void everyPairOfBasicKeyTypesFollowsTheRule() throws Exception {
    List<CodeVersion> versions = compileVersions(createGenerator(1, true).listBasicTypes(), true);
    versions.forEach(writer -> checkKeys(writer, versions, false));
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
    for (int index = 0; index < pairs.size(); index++) {
      CodeVersion oldCode = versions.get(2 * index);
      CodeVersion newCode = versions.get(2 * index + 1);
      for (Location location : Location.values()) {
        for (int round = 0; round < VALUES_PER_PAIR; round++) {
          checkValue(location, oldCode, List.of(newCode), pairs.get(index).change().isCompatible());
          checkValue(location, newCode, List.of(oldCode), false);
        }
      }
    }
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
    for (int index = 0; index < pairs.size(); index++) {
      Change change = pairs.get(index).change();
      boolean changesLayout = change == Change.ADD_COMPONENT || change == Change.REORDER_COMPONENTS;
      CodeVersion oldCode = versions.get(2 * index);
      CodeVersion newCode = versions.get(2 * index + 1);
      checkKeys(oldCode, List.of(newCode), change.isCompatible() && !changesLayout);
      checkKeys(newCode, List.of(oldCode), false);
    }
    assertThat(outcomeCounts).containsKeys("keys", "keys refused");
  }

  private void checkValue(
      Location location, CodeVersion writer, List<CodeVersion> readers, boolean mustBeReadable) {
    Object written = values.createValue(location.getValueType(writer));
    Supplier<Ref<Object>> creation =
        () -> writer.database().run(tx -> location.createValue(writer, tx, written));
    Ref<Object> reference = tryOperation("write", creation).orElse(null);
    if (reference == null) {
      return;
    }
    assertThat(readValue(location, writer, reference)).as(writer.source()).isEqualTo(written);
    for (CodeVersion reader : readers) {
      String context = "%s %s%n%s%s".formatted(location, written, writer.source(), reader.source());
      Supplier<Object> reading = () -> readValue(location, reader, reference);
      Object actual = mustBeReadable ? reading.get() : tryOperation("read", reading).orElse(null);
      if (actual != null) {
        assertThat(ValueOracle.isExactRead(written, actual))
            .as("read %s from %s", actual, context)
            .isTrue();
        checkRewrites(location, writer, reader, creation.get(), written, context);
      }
    }
  }

  /** Lets {@code reader} write copies of the value, and then a different value. */
  private void checkRewrites(
      Location location,
      CodeVersion writer,
      CodeVersion reader,
      Ref<Object> reference,
      Object written,
      String context) {
    for (int depth : new int[] {0, 1, Integer.MAX_VALUE}) {
      // An unchanged copy is evidently the same record, so its write must succeed.
      reader
          .database()
          .run(
              tx ->
                  location.writeValue(
                      tx,
                      reference,
                      ValueGenerator.copyValue(location.readValue(tx, reference), depth)));
      tryOperation("copy", () -> readValue(location, writer, reference))
          .ifPresent(
              actual ->
                  assertThat(actual)
                      .as("copy to depth %s of %s", depth, context)
                      .isEqualTo(written));
    }
    Object replacement = values.createValue(location.getValueType(reader));
    Supplier<Object> replacing =
        () -> reader.database().run(tx -> location.writeValue(tx, reference, replacement));
    if (tryOperation("replacement", replacing).isPresent()) {
      assertThat(readValue(location, reader, reference)).as(context).isEqualTo(replacement);
      tryOperation("read", () -> readValue(location, writer, reference))
          .ifPresent(
              actual ->
                  assertThat(ValueOracle.isExactReplacement(replacement, actual, written))
                      .as("read %s after %s replaced %s", actual, replacement, context)
                      .isTrue());
    }
  }

  @SuppressWarnings("unchecked")
  private void checkKeys(CodeVersion writer, List<CodeVersion> readers, boolean mustBeReadable) {
    Type type = writer.getElementType();
    Class<Object> keyType =
        (Class<Object>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
    List<Object> keys =
        Stream.generate(() -> values.createValue(type))
            .filter(key -> !hasNullComponent(key))
            .limit(5)
            .distinct()
            .toList();
    Ref<Object> holder =
        writer
            .database()
            .run(
                tx -> {
                  PersistentSortedSet<Object> set = PersistentSortedSet.create(tx, keyType);
                  keys.forEach(key -> set.add(tx, key));
                  return createHolder(writer, tx, set);
                });
    List<Object> sortedKeys = readKeys(writer, holder);
    assertThat(sortedKeys).as(writer.source()).containsExactlyInAnyOrderElementsOf(keys);
    for (CodeVersion reader : readers) {
      Supplier<List<Object>> reading = () -> readKeys(reader, holder);
      List<Object> actual =
          mustBeReadable ? reading.get() : tryOperation("keys", reading).orElse(null);
      if (actual != null) {
        assertThat(ValueOracle.isExactRead(sortedKeys, actual))
            .as("read %s from %s%n%s%s", actual, sortedKeys, writer.source(), reader.source())
            .isTrue();
        reader.database().run(tx -> tx.update(holder, same -> same));
        assertThat(readKeys(writer, holder)).isEqualTo(sortedKeys);
      }
    }
  }

  /** Returns the result of {@code operation}, or empty if it was refused, and counts both. */
  private <T> Optional<T> tryOperation(String name, Supplier<T> operation) {
    try {
      T result = operation.get();
      outcomeCounts.merge(name, 1, Integer::sum);
      return Optional.of(result);
    } catch (SchemaException _) {
      outcomeCounts.merge(name + " refused", 1, Integer::sum);
      return Optional.empty();
    }
  }

  private TypeGenerator createGenerator(long seed, boolean generatesKeys) {
    Random random = new Random(seed);
    values = new ValueGenerator(random, references);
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

  private static Object readValue(Location location, CodeVersion version, Ref<Object> reference) {
    return version.database().read(snapshot -> location.readValue(snapshot, reference));
  }

  private static List<Object> readKeys(CodeVersion version, Ref<Object> holder) {
    return version
        .database()
        .read(
            snapshot -> {
              PersistentSortedSet<Object> set = getCollection(snapshot, holder);
              List<Object> keys = set.select(snapshot).stream().toList();
              assertThat(keys).allMatch(key -> set.contains(snapshot, key));
              return keys;
            });
  }

  private static boolean hasNullComponent(Object key) {
    return key == null
        || (Records.isRecord(key)
            && Records.getComponents(key).values().stream()
                .anyMatch(EvolutionPropertyTest::hasNullComponent));
  }

  private static Ref<Object> createHolder(
      CodeVersion version, ObjectTransaction tx, Object collection) {
    return tx.create(Records.createInstance(version.collectionType(), new Object[] {collection}));
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  private static <T> T getCollection(ObjectSnapshot snapshot, Ref<Object> holder) {
    return (T) Records.getComponents(snapshot.get(holder)).get("collection");
  }
}
