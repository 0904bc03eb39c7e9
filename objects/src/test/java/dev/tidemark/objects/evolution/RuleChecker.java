package dev.tidemark.objects.evolution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.objects.PersistentSortedMap;
import dev.tidemark.objects.PersistentSortedSet;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.SchemaException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Exchanges random values between code versions, and checks them. One thread uses it. */
final class RuleChecker {
  /** Where a value is stored. */
  enum Location {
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

    static PersistentSortedMap<Integer, Object> getMap(
        ObjectSnapshot snapshot, Ref<Object> holder) {
      return getCollection(snapshot, holder);
    }
  }

  private final ValueGenerator values;
  private final Map<String, Integer> outcomeCounts;

  /**
   * Creates a checker that counts its successful and refused operations in {@code outcomeCounts}.
   */
  RuleChecker(ValueGenerator values, Map<String, Integer> outcomeCounts) {
    this.values = values;
    this.outcomeCounts = outcomeCounts;
  }

  void checkValue(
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
        // Any Optional reads an empty one, but a map refuses writes of another kind of value.
        if (mustBeReadable || location == Location.OBJECT || !written.equals(Optional.empty())) {
          checkRewrites(location, writer, reader, creation.get(), written, context);
        }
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
  void checkKeys(CodeVersion writer, List<CodeVersion> readers, boolean mustBeReadable) {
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
                .anyMatch(RuleChecker::hasNullComponent));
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
