package dev.tidemark.objects.evolution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.objects.PersistentSortedMap;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.UnknownFields;
import dev.tidemark.objects.evolution.RuleChecker.Location;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Lets random code versions edit and move one item after another. A saved write must change exactly
 * the fields that its version declares, and an unambiguous one must be saved. One thread uses it.
 */
final class FieldHistory {
  /** The version that declares every field. The versions after it normalize. */
  private static final int NEWEST_VERSION = 2;

  private static final int ITEM_COUNT = 9;
  private static final int STEPS_PER_ITEM = 10;

  private enum Position {
    WHOLE_OBJECT,
    NESTED_RECORD,
    MAP_VALUE
  }

  /** An object, and the item's key if that object holds a map. */
  private record Address(Ref<Object> reference, int key) {}

  private final long seed;
  private final Random random;
  private final List<CodeVersion> versions;
  private final List<ObjectDatabase> databases;
  private final Map<String, Integer> outcomeCounts;

  // The current item.
  private final Map<String, Object> expectedFields = new TreeMap<>();
  private final Map<Integer, List<Object>> earlierInstancesByVersion = new HashMap<>();
  private Position position;
  private Address address;

  // The current step.
  private final List<String> features = new ArrayList<>();
  private final Map<String, Object> writtenFields = new TreeMap<>();
  private boolean mayBeRefused;

  FieldHistory(long seed, List<CodeVersion> versions, Map<String, Integer> outcomeCounts) {
    this.seed = seed;
    this.versions = versions;
    this.outcomeCounts = outcomeCounts;
    random = new Random(seed);
    databases =
        versions.stream()
            .map(
                code ->
                    ObjectDatabase.open(
                        code.database().getClient(),
                        code.objectType(),
                        code.collectionType(),
                        (Class<?>) code.getElementType()))
            .toList();
  }

  void runSteps() {
    for (int item = 0; item < ITEM_COUNT; item++) {
      createItem(Position.values()[item % Position.values().length]);
      for (int step = 0; step < STEPS_PER_ITEM; step++) {
        int version = random.nextInt(versions.size());
        runStep(
            version, "seed %s, item %s, step %s, version %s".formatted(seed, item, step, version));
      }
    }
  }

  private void createItem(Position newPosition) {
    position = newPosition;
    int version = random.nextInt(NEWEST_VERSION + 1);
    Object item = createRecord(pickSubtype(version), null);
    address = databases.get(version).run(tx -> storeAtNewLocation(version, tx, item));
    expectedFields.clear();
    List.of("added1", "added2", "detail.added1", "detail.added2")
        .forEach(name -> expectedFields.put(name, 0));
    expectedFields.putAll(listFields(item));
    earlierInstancesByVersion.clear();
    checkReads("seed %s, new item".formatted(seed));
  }

  private void runStep(int version, String context) {
    features.clear();
    writtenFields.clear();
    mayBeRefused = version > NEWEST_VERSION;
    if (mayBeRefused) {
      features.add("normalization");
    }
    String outcome = " saved";
    try (ObjectTransaction tx = databases.get(version).begin()) {
      Address newAddress = writeItem(version, tx, editItem(version, tx));
      tx.commit();
      address = newAddress;
      expectedFields.putAll(writtenFields);
    } catch (SchemaException e) {
      assertThat(mayBeRefused).as("%s, %s: %s", context, features, e).isTrue();
      outcome = " refused";
    }
    for (String feature : features) {
      outcomeCounts.merge(feature + outcome, 1, Integer::sum);
    }
    checkReads(context + ", " + features + outcome);
  }

  /** Compares what each version reads with the expected fields, and keeps those instances. */
  private void checkReads(String context) {
    for (int version = 0; version < versions.size(); version++) {
      try {
        Object item = databases.get(version).read(snapshot -> readItem(snapshot));
        assertThat(expectedFields)
            .as("%s, reader %s", context, version)
            .containsAllEntriesOf(listFields(item));
        earlierInstancesByVersion.computeIfAbsent(version, _ -> new ArrayList<>()).add(item);
      } catch (SchemaException e) {
        assertThat(version).as("%s: %s", context, e).isGreaterThan(NEWEST_VERSION);
      }
    }
  }

  private Object editItem(int version, ObjectTransaction tx) {
    Object item = readItem(tx);
    List<Object> earlierInstances = earlierInstancesByVersion.get(version);
    if (earlierInstances != null && random.nextInt(3) == 0) {
      item = earlierInstances.get(random.nextInt(earlierInstances.size()));
      features.add("earlier instance");
      mayBeRefused |= version != NEWEST_VERSION;
    }
    Object edited = random.nextInt(4) == 0 ? item : createRecord(pickSubtype(version), item);
    if (edited.getClass() != item.getClass()) {
      features.add("subtype change");
    }
    writtenFields.putAll(listFields(edited));
    return edited;
  }

  /** Returns a record with random fields, as an edit of {@code original} unless that is null. */
  private Object createRecord(Class<?> type, Object original) {
    List<Object> values = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      Object previous =
          original == null ? null : Records.getComponents(original).get(component.getName());
      if (previous != null && random.nextBoolean()) {
        values.add(previous);
      } else {
        values.add(
            component.getType().isRecord()
                ? createRecord(component.getType(), previous)
                : random.nextInt(4));
      }
    }
    Record created = (Record) Records.createInstance(type, values.toArray());
    if (original != null && random.nextInt(3) > 0) {
      return UnknownFields.copyFields((Record) original, created);
    }
    mayBeRefused |= !Records.getComponents(created).containsKey("added" + NEWEST_VERSION);
    return created;
  }

  private Address writeItem(int version, ObjectTransaction tx, Object item) {
    if (position != Position.MAP_VALUE) {
      tx.set(address.reference(), wrapItem(version, item));
      return address;
    }
    PersistentSortedMap<Integer, Object> map = Location.getMap(tx, address.reference());
    if (random.nextInt(3) == 0) {
      map.put(tx, address.key(), item);
      return address;
    }
    features.add("move");
    int removal = random.nextInt(4);
    boolean staysInMap = removal < 2 && random.nextInt(4) > 0;
    Supplier<Address> addition =
        () -> {
          if (!staysInMap) {
            return storeAtNewLocation(version, tx, item);
          }
          map.put(tx, address.key() + 1, item);
          return new Address(address.reference(), address.key() + 1);
        };
    Address target = random.nextBoolean() ? addition.get() : null;
    switch (removal) {
      case 0 -> map.remove(tx, address.key());
      case 1 -> map.removeAll(tx, List.of(address.key()));
      case 2 -> map.clear(tx);
      default -> map.delete(tx);
    }
    return target != null ? target : addition.get();
  }

  private Address storeAtNewLocation(int version, ObjectTransaction tx, Object item) {
    Location location = position == Position.MAP_VALUE ? Location.MAP_VALUE : Location.OBJECT;
    return new Address(location.createValue(versions.get(version), tx, wrapItem(version, item)), 0);
  }

  private Object wrapItem(int version, Object item) {
    return position == Position.NESTED_RECORD
        ? Records.createInstance(versions.get(version).objectType(), new Object[] {item})
        : item;
  }

  private Object readItem(ObjectSnapshot snapshot) {
    return switch (position) {
      case WHOLE_OBJECT -> snapshot.get(address.reference());
      case NESTED_RECORD -> Records.getComponents(snapshot.get(address.reference())).get("value");
      case MAP_VALUE ->
          Location.getMap(snapshot, address.reference()).get(snapshot, address.key()).orElseThrow();
    };
  }

  private Class<?> pickSubtype(int version) {
    Class<?>[] subtypes =
        ((Class<?>) versions.get(version).getElementType()).getPermittedSubclasses();
    return subtypes[random.nextInt(subtypes.length)];
  }

  /** Returns the scalar components of {@code item} and of its nested record, by their paths. */
  private static Map<String, Object> listFields(Object item) {
    Map<String, Object> fields = Records.getComponents(item);
    Records.getComponents(fields.remove("detail"))
        .forEach((name, value) -> fields.put("detail." + name, value));
    return fields;
  }
}
