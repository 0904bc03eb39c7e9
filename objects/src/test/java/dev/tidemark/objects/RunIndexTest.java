package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.Isolation;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.tree.TreeEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A multi-valued index as sorted runs of the default sizes, through the typed API. */
final class RunIndexTest {
  @StoredType(name = "RunIndexTest.Note")
  record Note(long time, String text) {}

  private static final Index<Note, String, Void> BY_WORD =
      Index.declareMultiValued(
              "byWord", Note.class, String.class, note -> Words.splitText(note.text()))
          .orderedBy(Long.class, Note::time);

  @TempDir Path directory;
  private EmbeddedServer server;
  private TidemarkClient client;
  private ObjectDatabase database;
  private IndexedCollection<Note> notes;

  @BeforeEach
  void openCollection() {
    server = EmbeddedServer.start(directory, Map.of());
    client = server.createClientBuilder().connect();
    database = ObjectDatabase.open(client, Note.class);
    notes = database.openCollection("notes", Note.class, BY_WORD);
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @Test
  void onlyAnUncachedMultiValuedIndexIsStoredAsRuns() {
    notes.buildIndex(
        Index.declareNonUnique("byTime", Note.class, Long.class, Note::time).cached(false));
    notes.buildIndex(
        Index.declareMultiValued(
                "cached", Note.class, String.class, note -> Words.splitText(note.text()))
            .cached(true));

    assertThat(listRootKinds())
        .containsExactly(ObjectKind.RUN_ROOT, ObjectKind.UNCACHED_ROOT, ObjectKind.ROOT);
  }

  /** The vocabulary grows, members are deleted, and sort values change. */
  @Test
  void indexStaysExactThroughMergesARestartAndARebuild() {
    Random random = new Random(1);
    Map<Ref<Note>, Note> notesByReference = new LinkedHashMap<>();
    long firstTid = 0;
    List<Note> firstMatches = List.of();
    for (int round = 0; round < 24; round++) {
      try (ObjectTransaction transaction = database.begin()) {
        for (Ref<Note> reference : List.copyOf(notesByReference.keySet())) {
          int choice = random.nextInt(40);
          if (choice == 0) {
            transaction.delete(reference);
            notesByReference.remove(reference);
          } else if (choice == 1) {
            Note moved = new Note(random.nextLong(), notesByReference.get(reference).text());
            transaction.set(reference, moved);
            notesByReference.put(reference, moved);
          }
        }
        for (int count = 0; count < 100; count++) {
          Note note = new Note(random.nextLong(), createText(random, 300 + 100 * round));
          notesByReference.put(notes.insert(transaction, note), note);
        }
        transaction.commit();
      }
      if (round == 3) {
        firstTid = client.getLastTid();
        firstMatches = listExpected(notesByReference, "w1", "w2");
      } else if (round == 12) {
        server.restart();
      }
      String word = "w" + random.nextInt(300 + 100 * round);
      assertThat(database.<List<Note>>read(snapshot -> search(snapshot, "w0", word)))
          .isEqualTo(listExpected(notesByReference, "w0", word));
    }
    try (ObjectSnapshot old = database.beginAt(firstTid)) {
      assertThat(search(old, "w1", "w2")).isNotEmpty().isEqualTo(firstMatches);
    }
    assertThat(database.read(notes::checkIndexes).violations()).isEmpty();

    long oldRootOid = listRootOids().getFirst();
    long lastTid = client.getLastTid();
    CollectionAdmin.open(client, "notes").rebuildIndexes(Set.of("byWord"));
    assertThat(client.changesSince(lastTid).count())
        .as("the drop removes no single keys")
        .isLessThan(40);
    assertThat(client.<Boolean>read(transaction -> transaction.exists(oldRootOid))).isFalse();
    assertThat(listRootKinds()).containsExactly(ObjectKind.RUN_ROOT);
    assertThat(database.read(notes::checkIndexes).violations()).isEmpty();
  }

  /** A restart empties the primary's memory of written keys, so the change log decides. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writersPassEachOtherButASerializableSearchConflicts(boolean restarts) {
    Ref<Note> edited = database.run(transaction -> notes.insert(transaction, new Note(2, "red")));
    Ref<Note> result =
        database.run(transaction -> notes.insert(transaction, new Note(1, "unknown")));
    try (ObjectTransaction writer = database.begin();
        ObjectTransaction searcher = database.begin()) {
      searcher.unwrap().setIsolation(Isolation.SERIALIZABLE);
      assertThat(search(searcher, "red", "fox")).isEmpty();
      searcher.set(result, new Note(1, "none found"));
      writer.set(edited, new Note(2, "red fox"));
      database.run(transaction -> notes.insert(transaction, new Note(2, "red fox")));
      if (restarts) {
        server.restart();
        database.run(transaction -> transaction.create(new Note(0, "no member")));
      }

      writer.commit();
      assertThatThrownBy(searcher::commit)
          .isInstanceOfSatisfying(
              ConflictException.class,
              conflict ->
                  assertThat(conflict.getOids()).containsExactly(listRootOids().getFirst()));
    }
    assertThat(database.<List<Note>>read(snapshot -> search(snapshot, "red", "fox"))).hasSize(2);
  }

  /** The damage is in the store and in its mirror, so nothing can repair it. */
  @Test
  void damagedBlockFailsOnlyItsQueriesUntilARebuild() throws IOException {
    Random random = new Random(1);
    // So large a commit becomes runs at once. Only a block has this word before a zero.
    database.run(
        transaction -> {
          notes.insert(transaction, new Note(0, "a0 a1damagedword"));
          for (int time = 1; time < 600; time++) {
            notes.insert(transaction, new Note(time, createText(random, 3000)));
          }
        });
    server.getServer().getCore().takeCheckpoint();
    stopServer();
    SegmentDamage.overwriteText(directory, "1damagedword\0");
    openCollection();

    assertThatThrownBy(() -> database.read(snapshot -> search(snapshot, "a0", "a1damagedword")))
        .hasMessageContaining("DAMAGED_RECORD");
    assertThat(database.<List<Note>>read(snapshot -> search(snapshot, "w7", "w9"))).isNotEmpty();

    CollectionAdmin.open(client, "notes").rebuildIndexes(Set.of("byWord"));
    assertThat(database.<List<Note>>read(snapshot -> search(snapshot, "a0", "a1damagedword")))
        .hasSize(1);
    assertThat(listRootKinds()).containsExactly(ObjectKind.RUN_ROOT);
  }

  @Test
  void runMapRefusesCountersAndReferences() {
    MapHandle handle =
        client.run(
            transaction -> {
              MapHandle created = transaction.createUncachedMap(256);
              transaction.openMap(created, NodeCache.NONE).storeAsRuns();
              return created;
            });
    List<Consumer<MapWriter>> writes =
        List.of(
            map -> map.add(new byte[1], 1),
            map -> map.put(new TreeEntry(new byte[1], new byte[0], new long[] {0})));

    for (Consumer<MapWriter> write : writes) {
      try (Transaction transaction = client.begin()) {
        MapWriter map = transaction.openMap(handle, NodeCache.NONE);
        assertThatThrownBy(map::storeAsRuns).hasMessageContaining("transaction that creates");
        write.accept(map);
        assertThatThrownBy(transaction::commit)
            .hasMessageContaining("neither additions nor entries with references");
      }
    }
  }

  private List<Note> search(ObjectSnapshot snapshot, String word, String otherWord) {
    return notes
        .select(snapshot, BY_WORD)
        .withBothKeys(word, otherWord)
        .descending()
        .limit(10)
        .listValues();
  }

  private static List<Note> listExpected(
      Map<Ref<Note>, Note> notesByReference, String word, String otherWord) {
    return notesByReference.values().stream()
        .filter(
            note ->
                note.text().contains(" " + word + " ")
                    && note.text().contains(" " + otherWord + " "))
        .sorted(Comparator.comparingLong(Note::time).reversed())
        .limit(10)
        .toList();
  }

  private static String createText(Random random, int vocabularySize) {
    StringBuilder text = new StringBuilder(" ");
    for (int count = 0; count < 150; count++) {
      text.append('w').append(random.nextInt(random.nextInt(vocabularySize) + 1)).append(' ');
    }
    return text.toString();
  }

  private List<Long> listRootOids() {
    return database.read(snapshot -> snapshot.get(notes.definitions)).indexes().stream()
        .map(index -> index.getHandle().rootOid())
        .toList();
  }

  private List<ObjectKind> listRootKinds() {
    return listRootOids().stream()
        .map(oid -> client.<ObjectKind>read(transaction -> transaction.loadVersion(oid).kind()))
        .toList();
  }
}
