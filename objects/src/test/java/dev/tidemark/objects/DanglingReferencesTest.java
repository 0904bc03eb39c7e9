package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.RefusedException;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class DanglingReferencesTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  record Author(String name) {}

  record Credit(Ref<Author> author) {}

  private final ObjectDatabase database = SERVER.openDatabase(Credit.class);
  private final Ref<Author> author = database.run(tx -> tx.create(new Author("deleted")));
  private final PersistentSortedMap<Integer, Credit> credits =
      database.run(tx -> PersistentSortedMap.create(tx, Integer.class, Credit.class, 256));

  @Test
  void newEntryOrRootCannotReferToADeletedObject() {
    deleteAuthor();

    assertThatThrownBy(() -> database.run(tx -> credits.put(tx, 1, new Credit(author))))
        .isInstanceOf(RefusedException.class);
    assertThatThrownBy(
            () ->
                database.run(
                    tx -> {
                      tx.setRoot("author", author);
                    }))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void deleteConflictsWithANewEntry() {
    try (ObjectTransaction deleting = database.begin()) {
      deleting.delete(author);
      database.run(tx -> credits.put(tx, 1, new Credit(author)));

      assertThatThrownBy(deleting::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void oldDanglingEntriesSurviveSplitsAndMerges() {
    for (int key = 0; key <= 200; key += 50) {
      putCredit(key, author);
    }
    deleteAuthor();
    Ref<Author> other = database.run(tx -> tx.create(new Author("other")));
    for (int key = 1; key < 200; key += 2) {
      putCredit(key, other);
    }
    for (int key = 1; key < 200; key += 2) {
      int removedKey = key;
      database.run(tx -> credits.remove(tx, removedKey));
    }

    Optional<Credit> credit = database.read(tx -> credits.get(tx, 100));
    assertThat(credit).contains(new Credit(author));
  }

  @Test
  void nestedRunIsRefusedThroughAnyDatabaseOfTheClient() {
    ObjectDatabase second = ObjectDatabase.open(database.getClient(), Author.class);

    assertThatThrownBy(() -> database.run(_ -> second.run(tx -> tx.create(new Author("nested")))))
        .isInstanceOf(IllegalStateException.class);
  }

  private void putCredit(int key, Ref<Author> credited) {
    database.run(tx -> credits.put(tx, key, new Credit(credited)));
  }

  private void deleteAuthor() {
    database.run(
        tx -> {
          tx.delete(author);
        });
  }
}
