package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Bulk writes through a handle that declares other values than its map has. */
class ValueKindTest {
  record Profile(String name) {}

  @StoredType(name = "Holder")
  record ProfileMap(PersistentSortedMap<Long, Profile> entries) {}

  @StoredType(name = "Holder")
  record KeySet(PersistentSortedSet<Long> entries) {}

  @StoredType(name = "Holder")
  record LongMap(PersistentSortedMap<Long, Long> entries) {}

  @StoredType(name = "Holder")
  record DoubleMap(PersistentSortedMap<Long, Optional<Double>> entries) {}

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private static final Profile PROFILE = new Profile("Ann");

  private final ObjectDatabase database = SERVER.openDatabase(ProfileMap.class);

  @Test
  void bulkPutDoesNotReplaceValuesOfAnotherKind() {
    Ref<ProfileMap> holder = createProfiles();
    PersistentSortedSet<Long> set = rewriteHolder(holder, KeySet.class).entries();
    PersistentSortedMap<Long, Long> numbers = rewriteHolder(holder, LongMap.class).entries();

    assertThatThrownBy(() -> database.run(tx -> set.addAll(tx, List.of(1L))))
        .isInstanceOf(SchemaException.class);
    assertThatThrownBy(() -> database.run(tx -> numbers.putAll(tx, Map.of(1L, 2L))))
        .isInstanceOf(SchemaException.class);

    Optional<Profile> stored = database.read(tx -> tx.get(holder).entries().get(tx, 1L));
    assertThat(stored).contains(PROFILE);
    database.run(tx -> tx.get(holder).entries().putAll(tx, Map.of(1L, PROFILE, 2L, PROFILE)));
  }

  @Test
  void setHandleDoesNotRemoveValues() {
    PersistentSortedSet<Long> set = rewriteHolder(createProfiles(), KeySet.class).entries();
    assertThatThrownBy(() -> database.run(tx -> set.removeAll(tx, List.of(1L))))
        .hasMessageContainingAll("\"record\"", "\"none\"");
  }

  @Test
  void bulkRemovalDoesNotRemoveValuesOfAnotherKind() {
    Ref<ProfileMap> holder = createProfiles();
    PersistentSortedSet<Long> set = rewriteHolder(holder, KeySet.class).entries();
    assertThatThrownBy(() -> database.run(tx -> set.removeAll(tx, List.of(1L))))
        .isInstanceOf(SchemaException.class);
    assertThatThrownBy(() -> database.run(tx -> set.clear(tx))).isInstanceOf(SchemaException.class);
    database.run(
        tx -> {
          var map = tx.get(holder).entries().putAll(tx, Map.of(2L, PROFILE));
          assertThat(map.removeAll(tx, List.of(2L)).select(tx).countEntries()).isEqualTo(1);
          assertThat(map.clear(tx).select(tx).countEntries()).isZero();
        });
  }

  @Test
  void compatibleValueTypeCanWrite() {
    ObjectDatabase longCode = ObjectDatabase.open(database.getClient(), LongMap.class);
    Ref<LongMap> holder =
        longCode.run(
            tx -> tx.create(new LongMap(PersistentSortedMap.create(tx, Long.class, Long.class))));
    var doubles = rewriteHolder(holder, DoubleMap.class).entries();
    database.run(tx -> doubles.putAll(tx, Map.of(1L, Optional.of(0.5))));
    Optional<Optional<Double>> stored = database.read(tx -> doubles.get(tx, 1L));
    assertThat(stored).contains(Optional.of(0.5));
  }

  private Ref<ProfileMap> createProfiles() {
    return database.run(
        tx -> {
          var map = PersistentSortedMap.create(tx, Long.class, Profile.class);
          map.put(tx, 1L, PROFILE);
          return tx.create(new ProfileMap(map));
        });
  }

  /** Writes the holder again as a {@code type}, and returns what that code version then reads. */
  private <T> T rewriteHolder(Ref<?> holder, Class<T> type) {
    ObjectDatabase otherCode = ObjectDatabase.open(database.getClient(), type);
    Ref<T> reference = new Ref<>(holder.oid());
    otherCode.run(tx -> tx.update(reference, same -> same));
    return otherCode.read(tx -> tx.get(reference));
  }
}
