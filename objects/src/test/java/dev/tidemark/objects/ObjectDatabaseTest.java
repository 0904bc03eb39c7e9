package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.objects.value.Decoded;
import dev.tidemark.objects.value.DecodedCache;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ObjectDatabaseTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  record Person(String name, List<Ref<Person>> friends) {}

  @StoredType(name = "Person")
  record NameOnly(String name) {}

  record MutableTags(List<String> tags) {
    MutableTags {
      tags = new ArrayList<>(tags);
    }
  }

  private final ObjectDatabase database = SERVER.openDatabase(Person.class, MutableTags.class);

  @Test
  void cycleIsReachableFromANamedRootOnAnotherClient() {
    Ref<Person> ann =
        database.run(
            tx -> {
              Ref<Person> first = tx.allocate();
              tx.set(
                  first, new Person("Ann", List.of(tx.create(new Person("Bob", List.of(first))))));
              tx.setRoot("cycle", first);
              return first;
            });
    SERVER
        .openDatabase(Person.class)
        .read(
            snapshot -> {
              Ref<Person> bob =
                  snapshot.get(snapshot.getRoot("cycle", Person.class)).friends().getFirst();
              assertThat(snapshot.get(bob)).isEqualTo(new Person("Bob", List.of(ann)));
              assertThat(snapshot.unwrap().loadVersion(bob.oid()).referencedOids())
                  .containsExactly(ann.oid());
              assertThatThrownBy(() -> snapshot.getRoot("cycle", NameOnly.class))
                  .isInstanceOf(SchemaException.class);
            });
    database.run(
        tx -> {
          tx.removeRoot("cycle");
        });
    assertThatThrownBy(() -> database.read(tx -> tx.getRoot("cycle", Person.class)))
        .isInstanceOf(NoSuchElementException.class);
  }

  @Test
  void allocatedReferenceWithoutAValueFailsTheCommit() {
    assertThatThrownBy(
            () -> database.run(tx -> tx.create(new Person("Ann", List.of(tx.allocate())))))
        .hasMessageContaining("have no value");
  }

  @Test
  void transactionSeesItsOwnWritesAndDeletes() {
    Ref<Person> ann = createPerson("Ann");
    Ref<Person> bob = createPerson("Bob");
    try (ObjectTransaction tx = database.begin()) {
      assertThat(tx.getAll(List.of(ann, bob)))
          .extracting(Person::name)
          .containsExactly("Ann", "Bob");
      tx.set(ann, new Person("Anne", List.of()));
      assertThat(tx.getAll(List.of(bob, ann, bob)))
          .extracting(Person::name)
          .containsExactly("Bob", "Anne", "Bob");
      tx.delete(bob);
      assertThat(tx.find(bob)).isEmpty();
      assertThatThrownBy(() -> tx.set(bob, new Person("Rob", List.of())))
          .isInstanceOf(ObjectNotFoundException.class);
    }
    assertThat(getPerson(ann).name()).isEqualTo("Ann");
  }

  @Test
  void decodedObjectsAreSharedPerVersion() {
    Ref<Person> ann = createPerson("Ann");
    Person unshared =
        database.read(
            snapshot -> {
              assertThat(snapshot.get(ann)).isSameAs(snapshot.get(ann));
              return snapshot.get(ann);
            });
    Person first = getPerson(ann);
    assertThat(first).isNotSameAs(unshared);
    assertThat(getPerson(ann)).isSameAs(first);
    try (ObjectTransaction earlier = database.begin()) {
      database.run(tx -> tx.update(ann, _ -> new Person("Anne", List.of())));
      assertThat(getPerson(ann).name()).isEqualTo("Anne");
      assertThat(earlier.get(ann).name()).isEqualTo("Ann");
      assertThat(getPerson(ann).name()).isEqualTo("Anne");
      earlier.set(ann, first);
      assertThatThrownBy(earlier::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void decodedCacheSeparatesGenerations() {
    DecodedCache cache = new DecodedCache(1 << 20);
    Decoded decoded = new Decoded("before the restore", List.of(), true, 0);
    cache.offerEntry(DecodedCache.Entry.create(1, 7, 100, decoded, new long[0], 1 << 16));
    assertThat(cache.find(1, 7, 100).decoded()).isSameAs(decoded);
    assertThat(cache.find(2, 7, 100)).isNull();
    cache.offerEntry(DecodedCache.Entry.create(2, 8, 100, decoded, new long[0], 1 << 16));
    assertThat(cache.find(1, 7, 100)).isNull();
  }

  @Test
  void mutationCannotCorruptASharedObject() {
    List<Ref<Person>> friends = new ArrayList<>();
    Ref<Person> ann =
        database.run(
            tx -> {
              Ref<Person> created = tx.create(new Person("Ann", friends));
              friends.add(created);
              assertThat(tx.get(created).friends()).isEmpty();
              return created;
            });
    assertThatThrownBy(() -> getPerson(ann).friends().add(ann))
        .isInstanceOf(UnsupportedOperationException.class);
    assertThat(getPerson(ann).friends()).isEmpty();

    Ref<MutableTags> tags = database.run(tx -> tx.create(new MutableTags(List.of("a"))));
    database.read(tx -> tx.get(tags)).tags().clear();
    assertThat(database.read(tx -> tx.get(tags)).tags()).containsExactly("a");
  }

  @Test
  void afterCommitRunsOnlyForTheSavedAttempt() {
    Ref<Person> ann = createPerson("Ann");
    AtomicInteger attemptCount = new AtomicInteger();
    List<Integer> savedAttempts = new ArrayList<>();
    database.run(
        tx -> {
          int attempt = attemptCount.incrementAndGet();
          tx.afterCommit(_ -> savedAttempts.add(attempt));
          tx.update(ann, person -> new Person(person.name() + "!", List.of()));
          if (attempt == 1) {
            SERVER
                .openDatabase(Person.class)
                .run(other -> other.update(ann, _ -> new Person("Anne", List.of())));
          }
        });
    assertThat(savedAttempts).containsExactly(2);
    assertThat(getPerson(ann).name()).isEqualTo("Anne!");
  }

  @Test
  void blindWriteByOldCodeKeepsNewerReferences() {
    Ref<Person> bob = createPerson("Bob");
    Ref<Person> ann = database.run(tx -> tx.create(new Person("Ann", List.of(bob))));
    SERVER
        .openDatabase(NameOnly.class)
        .run(
            tx -> {
              tx.set(new Ref<>(ann.oid()), new NameOnly("An"));
              tx.set(new Ref<>(ann.oid()), new NameOnly("Anne"));
            });
    TestDatabase.catchUp(database);
    assertThat(getPerson(ann)).isEqualTo(new Person("Anne", List.of(bob)));
    assertThat(database.read(tx -> tx.unwrap().loadVersion(ann.oid())).referencedOids())
        .containsExactly(bob.oid());
  }

  private Ref<Person> createPerson(String name) {
    return database.run(tx -> tx.create(new Person(name, List.of())));
  }

  private Person getPerson(Ref<Person> reference) {
    return database.read(tx -> tx.get(reference));
  }
}
