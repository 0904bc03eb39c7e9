package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The entries of version 0.2, whose words ended at an enclosing mark, are replaced. */
class LegacyWordsTest {
  record Note(String text) {}

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private static final String WORD = "a1\u20e3b";
  private static final Index<Note, String, Void> BY_WORD =
      Index.declareMultiValued(
          "byWord", Note.class, String.class, note -> Words.splitText(note.text()));
  private static final Index<Note, String, Void> BY_FIRST_WORD =
      Index.declareMultiValued(
          "byFirstWord",
          Note.class,
          String.class,
          note ->
              StreamSupport.stream(Words.splitText(note.text()).spliterator(), false)
                  .limit(1)
                  .toList());

  private final String name = UUID.randomUUID().toString();
  private final ObjectDatabase database = SERVER.openDatabase(Note.class);
  private final IndexedCollection<Note> notes =
      database.openCollection(name, Note.class, BY_WORD, BY_FIRST_WORD);
  private final Ref<Note> note =
      Words.callWithLegacyRule(() -> database.run(tx -> notes.insert(tx, new Note(WORD))));

  @Test
  void deleteRemovesLegacyEntries() {
    assertThat(countEntries(database, notes, "a1")).containsExactly(1L, 1L);
    database.run(tx -> tx.delete(note));
    assertThat(countEntries(database, notes, "a1")).containsExactly(0L, 0L);
  }

  @Test
  void firstOpeningReplacesLegacyEntries() {
    database.run(
        tx ->
            tx.update(
                notes.definitions,
                stored ->
                    new StoredCollection(
                        name, stored.members(), stored.nextIndexId(), stored.indexes(), Set.of())));
    ObjectDatabase upgraded = ObjectDatabase.open(database.getClient(), Note.class);
    IndexedCollection<Note> repaired =
        upgraded.openCollection(name, Note.class, BY_WORD, BY_FIRST_WORD);
    assertThat(countEntries(upgraded, repaired, WORD)).containsExactly(1L, 1L);
    assertThat(countEntries(upgraded, repaired, "a1")).containsExactly(0L, 0L);
  }

  private static List<Long> countEntries(
      ObjectDatabase database, IndexedCollection<Note> notes, String key) {
    return database.run(
        tx ->
            List.of(
                notes.select(tx, BY_WORD).equalTo(key).countEntries(),
                notes.select(tx, BY_FIRST_WORD).equalTo(key).countEntries()));
  }
}
