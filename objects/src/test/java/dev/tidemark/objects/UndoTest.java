package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.BlobUpload;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.client.References;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UndoRefusedException;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.NodeCodec;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import dev.tidemark.tree.WriteSet;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class UndoTest {
  @RegisterExtension static final TestDatabase DATABASE = new TestDatabase();

  record Note(String text, List<Ref<Note>> links) {
    Note(String text) {
      this(text, List.of());
    }
  }

  record Post(String slug, Set<String> tags, int rank) {}

  record Video(PersistentBlob content) {}

  sealed interface Story {}

  record Draft(String title, Ref<Note> note) implements Story {}

  record Published(String title) implements Story {}

  record Archived(String title) implements Story {}

  private static final Index<Post, String, Void> BY_SLUG =
      Index.declareUnique("bySlug", Post.class, String.class, Post::slug);
  private static final Index<Post, String, Void> BY_TAG =
      Index.declareMultiValued("byTag", Post.class, String.class, Post::tags);
  private static final Index<Post, Integer, Void> BY_RANK =
      Index.declareNonUnique("byRank", Post.class, Integer.class, Post::rank);

  private final ObjectDatabase database =
      DATABASE.openDatabase(Note.class, Post.class, Video.class, Story.class);

  @Test
  void revertsRestoresAndDeletesObjectsAndCanItselfBeUndone() {
    Ref<Note> edited = createNote("old");
    Ref<Note> deleted = createNote("deleted");
    List<Ref<Note>> created = new ArrayList<>();
    long tid =
        commit(
            tx -> {
              created.add(tx.create(new Note("created")));
              tx.set(edited, new Note("new", created)).delete(deleted);
            });
    ObjectDatabase reader = DATABASE.openDatabase(Note.class);
    assertThat(findText(reader, deleted)).isEmpty();

    long undoTid = DATABASE.openDatabase().undoCommits(tid);

    assertThat(findText(reader, edited)).hasValue("old");
    assertThat(findText(reader, deleted)).hasValue("deleted");
    assertThat(findText(reader, created.getFirst())).isEmpty();
    assertThat(reader.getClient().findCommit(undoTid).orElseThrow().undoneTids())
        .containsExactly(tid);

    database.undoCommits(undoTid);

    assertThat(findText(reader, edited)).hasValue("new");
    assertThat(findText(reader, deleted)).isEmpty();
    assertThat(findText(reader, created.getFirst())).hasValue("created");
    assertThatThrownBy(() -> database.getClient().run(tx -> tx.store(deleted.oid(), new byte[1])))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void namesTheObjectsThatOtherCommitsWroteAfterOrBetweenTheUndoneOnes() {
    Ref<Note> between = createNote("0");
    Ref<Note> after = createNote("0");
    Ref<Note> before = createNote("0");
    long firstTid = commit(tx -> tx.set(between, new Note("1")).set(after, new Note("1")));
    long betweenTid = commit(tx -> tx.set(between, new Note("2")));
    commit(tx -> tx.set(before, new Note("kept")));
    long lastTid = commit(tx -> tx.set(between, new Note("3")).set(before, new Note("3")));
    long afterTid = commit(tx -> tx.set(after, new Note("1")));

    assertRefused("wrote the same", List.of(between, after), firstTid, lastTid);
    assertThat(findText(database, before)).hasValue("3");

    database.undoCommits(lastTid, firstTid, betweenTid, afterTid);

    assertThat(
            Stream.of(between, after, before).map(note -> findText(database, note).orElseThrow()))
        .containsExactly("0", "0", "kept");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoesInPartsABatchWhoseCommitsShareObjectsKeysAndReferences(boolean createsMap) {
    Ref<Note> progress = createNote("0");
    Ref<Note> holder = createNote("unlinked");
    PersistentSortedMap<Integer, String> map = createMap(Map.of(1, "0"));
    List<Long> tids = new ArrayList<>();
    if (createsMap) {
      tids.add(database.getClient().getLastTid());
    }
    Ref<Note> category = createNote("category");
    tids.add(database.getClient().getLastTid());
    for (String text : List.of("1", "2", "3")) {
      tids.add(commit(tx -> map.put(tx.set(progress, new Note(text)), 1, text)));
    }
    tids.add(commit(tx -> map.clear(tx).put(tx, 2, "cleared")));
    // Its undo writes nothing that an earlier commit wrote.
    tids.add(commit(tx -> tx.set(holder, new Note("linked", List.of(category)))));

    tids.reversed().forEach(database::undoCommits);

    assertThat(findText(database, progress)).hasValue("0");
    assertThat(findText(database, holder)).hasValue("unlinked");
    assertThat(findText(database, category)).isEmpty();
    if (createsMap) {
      assertThatThrownBy(() -> readMap(map)).isInstanceOf(ObjectNotFoundException.class);
    } else {
      assertThat(readMap(map)).isEqualTo(Map.of(1, "0"));
    }
  }

  @Test
  void refusesAWriteWhoseUndoWasUndoneAndASecondUndoOfOneCommit() {
    Ref<Note> note = createNote("same");
    long firstTid = commit(tx -> tx.set(note, new Note("same")));
    long secondTid = commit(tx -> tx.set(note, new Note("same")));
    long redoTid = database.undoCommits(database.undoCommits(secondTid));
    assertRefused("wrote the same", List.of(note), firstTid);

    database.undoCommits(redoTid);
    database.undoCommits(firstTid);
    assertRefused("wrote the same", List.of(note), firstTid);
  }

  @Test
  void refusesWhatTheTransactionOfALaterUndoWroteBesides() {
    Ref<Note> note = createNote("0");
    PersistentSortedMap<Integer, String> map = createMap(Map.of());
    long firstTid = commit(tx -> map.put(tx.set(note, new Note("1")), 1, "1"));
    long secondTid = commit(tx -> map.put(tx.set(note, new Note("2")), 1, "2"));
    commit(
        tx -> {
          tx.undoCommits(secondTid);
          map.put(tx.set(note, new Note("kept")), 1, "kept");
        });

    assertRefused("wrote the same", List.of(note, new Ref<>(map.handle.rootOid())), firstTid);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAReferenceThatTheTransactionOfALaterUndoAdded(boolean isInMap) {
    PersistentSortedMap<Integer, Note> map =
        database.run(tx -> PersistentSortedMap.create(tx, Integer.class, Note.class));
    Ref<Note> source = createNote("source");
    Ref<Note> target = createNote("target");
    long creationTid = database.getClient().getLastTid();
    Note link = new Note("linked", List.of(target));
    long editTid = commit(tx -> tx.set(source, new Note("edited")));
    commit(
        tx -> {
          tx.undoCommits(editTid);
          if (isInMap) {
            map.put(tx, 1, link);
          } else {
            tx.set(source, link);
          }
        });

    assertRefused("added references", List.of(target), creationTid);
  }

  /** The record of neither undo lists the target: one stores it, and one moves the reference. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAReferenceThatTheRecordOfALaterUndoOmits(boolean movesReference) {
    Ref<Note> source = createNote("source");
    Ref<Note> target = createNote("target");
    long creationTid = database.getClient().getLastTid();
    Note link = new Note("linked", List.of(target));
    long editTid =
        commit(
            tx -> tx.set(movesReference ? source : target, movesReference ? link : new Note("")));
    commit(
        tx -> {
          tx.undoCommits(editTid);
          var _ = tx.create(link);
        });

    assertRefused("added references", List.of(target), creationTid);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAReferenceThatALaterUndoAddedWhileItWroteTheTarget(boolean isInMap) {
    PersistentSortedMap<Integer, Note> map =
        database.run(tx -> PersistentSortedMap.create(tx, Integer.class, Note.class));
    Ref<Note> target = createNote("target");
    long creationTid = database.getClient().getLastTid();
    Note link = new Note("audit", List.of(target));
    long editTid = commit(tx -> tx.set(target, new Note("edited")));
    commit(
        tx -> {
          tx.undoCommits(editTid);
          if (isInMap) {
            map.put(tx, 1, link);
          } else {
            tx.create(link);
          }
        });

    assertRefused("added references", List.of(target), creationTid);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAReferenceThatMovedOutOfAReversedCommit(boolean isMovedByUndo) {
    Ref<Note> source = createNote("source");
    Ref<Note> destination = createNote("destination");
    Ref<Note> target = createNote("target");
    long creationTid = database.getClient().getLastTid();
    Note link = new Note("linked", List.of(target));
    long editTid = commit(tx -> tx.set(source, isMovedByUndo ? link : new Note("edited")));
    commit(
        tx -> {
          tx.undoCommits(editTid);
          tx.set(isMovedByUndo ? destination : source, link);
        });
    if (!isMovedByUndo) {
      commit(tx -> tx.set(source, new Note("source")).set(destination, link));
    }

    assertRefused("added references", List.of(target), creationTid);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesIfALaterUndoChangedAnObjectWithUnstatedReferences(boolean isWrittenByUndo) {
    TidemarkClient client = database.getClient();
    Ref<Note> target = createNote("target");
    long creationTid = client.getLastTid();
    long editTid = commit(tx -> tx.set(target, new Note("edited")));
    client.run(
        tx -> {
          tx.undoCommits(editTid);
          return isWrittenByUndo ? tx.create(new byte[] {1}) : 0;
        });

    if (isWrittenByUndo) {
      assertRefused("added references", List.of(target), creationTid);
    } else {
      client.run(tx -> tx.create(new byte[] {1}));
      database.undoCommits(creationTid);
      assertThat(findText(database, target)).isEmpty();
    }
  }

  @Test
  void undoesAPutAfterTheUndoOfARebuildWithEqualEntries() {
    PersistentSortedMap<Integer, String> map = createMap(Map.of());
    Ref<Note> note = createNote("0");
    long putTid = commit(tx -> map.put(tx, 1, "1"));
    long rebuildTid = commit(tx -> map.clear(tx.set(note, new Note("1"))).put(tx, 1, "1"));

    database.undoCommits(rebuildTid);
    database.undoCommits(putTid);

    assertThat(readMap(map)).isEmpty();
  }

  @Test
  @ExpectedFailure(bug = 1331, message = "wrote the same objects or keys")
  void undoesInPartsAClearAndTwoAdditions() {
    TidemarkClient client = database.getClient();
    MapHandle handle = client.run(tx -> tx.createMap(4096));
    byte[] key = {1};
    writeMap(handle, map -> map.add(key, 7));
    long clearTid = writeMap(handle, MapWriter::clear);
    long firstTid = writeMap(handle, map -> map.add(key, 1));
    long secondTid = writeMap(handle, map -> map.add(key, 1));

    List.of(secondTid, firstTid, clearTid).forEach(tid -> client.run(tx -> tx.undoCommits(tid)));

    assertThat(readValue(handle, key)).isEqualTo(TreeEntry.ofCounter(key, 7).value());
  }

  @Test
  @ExpectedFailure(bug = 1331, message = "wrote the same objects or keys")
  void undoesAnAdditionAfterAnotherAdditionAndAnUndonePut() {
    TidemarkClient client = database.getClient();
    MapHandle handle = client.run(tx -> tx.createMap(4096));
    byte[] key = {1};
    long additionTid = writeMap(handle, map -> map.add(key, 5));
    writeMap(handle, map -> map.add(key, 3));
    long putTid = writeMap(handle, map -> map.put(TreeEntry.ofCounter(key, 0)));

    List.of(putTid, additionTid).forEach(tid -> client.run(tx -> tx.undoCommits(tid)));

    assertThat(readValue(handle, key)).isEqualTo(TreeEntry.ofCounter(key, 3).value());
  }

  @Test
  @ExpectedFailure(bug = 1333, message = "uncached")
  void restoredMapWithoutANodeSizeAcceptsBothKindsOfHandle() {
    TidemarkClient client = database.getClient();
    long rootOid = client.run(tx -> tx.create(NodeCodec.encode(TreeNode.EMPTY)));
    MapHandle cached = new MapHandle(rootOid, 512, false);
    byte[] key = {1};
    writeMap(new MapHandle(rootOid, 512, true), map -> map.add(key, 1));
    long deletionTid = writeMap(cached, MapWriter::delete);
    client.run(tx -> tx.undoCommits(deletionTid));

    writeMap(cached, map -> map.add(key, 1));

    assertThat(readValue(cached, key)).isEqualTo(TreeEntry.ofCounter(key, 2).value());
  }

  @Test
  void neverLeavesOrRestoresAReferenceToADeletedObject() {
    Ref<Note> source = createNote("source");
    Ref<Note> target = createNote("target");
    long creationTid = database.getClient().getLastTid();
    commit(tx -> tx.set(source, new Note("linked", List.of(target))));
    assertRefused("added references", List.of(target), creationTid);

    long unlinkTid = commit(tx -> tx.set(source, new Note("unlinked")));
    long deletionTid = commit(tx -> tx.delete(target));
    assertRefused("are deleted", List.of(target), unlinkTid);

    database.undoCommits(unlinkTid, deletionTid);
    assertThat(findText(database, source)).hasValue("linked");
    assertThat(findText(database, target)).hasValue("target");
  }

  @Test
  void restoresKeysAndNegatesAdditionsBesideOtherWriters() {
    PersistentSortedMap<Integer, String> map = createMap(Map.of(1, "one", 2, "two"));
    PersistentCounter counter = database.run(tx -> PersistentCounter.create(tx).add(tx, 100));
    long firstTid =
        commit(
            tx -> {
              map.putAll(tx, Map.of(1, "bad", 3, "bad")).remove(tx, 2);
              counter.add(tx, Long.MIN_VALUE);
            });
    commit(tx -> counter.add(tx, 5));
    commit(tx -> map.putAll(tx, Map.of(4, "kept", 5, "kept")));
    long lastTid = commit(tx -> map.put(tx, 4, "bad"));

    database.undoCommits(firstTid, lastTid);

    assertThat(readMap(map)).isEqualTo(Map.of(1, "one", 2, "two", 4, "kept", 5, "kept"));
    assertThat(database.<Long>read(counter::get)).isEqualTo(105);
  }

  @Test
  void additionsThatCancelStillConflictWithAConcurrentOverwrite() {
    PersistentCounter counter = database.run(tx -> PersistentCounter.create(tx).add(tx, 100));
    PersistentSortedMap<Integer, String> map = createMap(Map.of());
    long firstTid = commit(tx -> counter.add(tx, 5));
    long lastTid =
        commit(
            tx -> {
              counter.add(tx, -5);
              map.put(tx, 1, "bad");
            });

    try (ObjectTransaction undo = database.begin()) {
      undo.undoCommits(firstTid, lastTid);
      commit(counter::delete);
      assertThatThrownBy(undo::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void refusesAKeyThatWasWrittenAgainEvenWithTheSameValue() {
    PersistentSortedMap<Integer, String> map = createMap(Map.of());
    long tid = commit(tx -> map.put(tx, 1, "same"));
    commit(tx -> map.put(tx, 1, "same"));

    assertRefused("wrote the same", List.of(new Ref<>(map.handle.rootOid())), tid);
  }

  @Test
  void undoesTheClearingDeletionAndCreationOfAMap() {
    Map<Integer, String> entries = new TreeMap<>();
    IntStream.range(0, 3000).forEach(key -> entries.put(key, "value " + key));
    PersistentSortedMap<Integer, String> map = createMap(entries);
    List<Long> tids = new ArrayList<>(List.of(database.getClient().getLastTid()));

    for (ObjectDatabase.Action<ObjectTransaction> change :
        List.<ObjectDatabase.Action<ObjectTransaction>>of(
            tx -> map.clear(tx).put(tx, -1, "new"), map::delete)) {
      long putTid = commit(tx -> map.put(tx, 7, "changed"));
      long changeTid = commit(change);
      tids.addAll(List.of(putTid, changeTid, database.undoCommits(putTid, changeTid)));
      assertThat(readMap(map)).isEqualTo(entries);
      assertThat(database.read(map::checkStructure).entryCount()).isEqualTo(entries.size());
    }

    database.undoCommits(tids.stream().mapToLong(Long::longValue).toArray());
    assertThatThrownBy(() -> readMap(map)).isInstanceOf(ObjectNotFoundException.class);
  }

  @Test
  void restoresADeletedRunMapAndUndoesMoreKeysThanARecordLists() {
    TidemarkClient client = database.getClient();
    byte[] keptKey = {-1};
    MapHandle handle =
        client.run(
            transaction -> {
              MapHandle created = transaction.createUncachedMap(4096);
              MapWriter map = transaction.openMap(created, NodeCache.NONE);
              map.storeAsRuns();
              map.put(TreeEntry.ofKey(keptKey));
              return created;
            });
    long putTid =
        commit(
            tx -> {
              MapWriter map = tx.unwrap().openMap(handle, NodeCache.NONE);
              for (int key = 0; key < WriteSet.MAX_KEY_LIST_BYTES / 400; key++) {
                map.put(TreeEntry.ofKey(ByteBuffer.allocate(500).putInt(key).array()));
              }
            });
    long deletionTid = commit(tx -> tx.unwrap().openMap(handle, NodeCache.NONE).delete());

    long restorationTid = database.undoCommits(deletionTid);
    assertThat(countEntries(handle)).isEqualTo(1 + WriteSet.MAX_KEY_LIST_BYTES / 400);
    assertThat(client.<ObjectKind>read(tx -> tx.loadVersion(handle.rootOid()).kind()))
        .isEqualTo(ObjectKind.RUN_ROOT);

    database.undoCommits(putTid, deletionTid, restorationTid);
    assertThat(countEntries(handle)).isOne();
  }

  private long countEntries(MapHandle handle) {
    return database.read(
        snapshot ->
            EntryStreams.streamCursor(snapshot.openMap(handle).openCursor(KeyInterval.ALL, false))
                .count());
  }

  @Test
  void keepsEveryIndexExactIncludingOneThatWasAddedLater() {
    IndexedCollection<Post> posts = database.openCollection("exact", Post.class, BY_SLUG, BY_TAG);
    List<Post> originals =
        List.of(
            new Post("a", Set.of("x"), 1),
            new Post("b", Set.of("y"), 2),
            new Post("c", Set.of("x", "y"), 3));
    List<Ref<Post>> references =
        database.run(tx -> originals.stream().map(post -> posts.insert(tx, post)).toList());
    long exchangeTid =
        commit(
            tx -> {
              tx.set(references.get(0), new Post("spare", Set.of(), 9));
              tx.set(references.get(1), new Post("a", Set.of("z"), 9));
              tx.set(references.get(0), new Post("b", Set.of("z"), 9)).delete(references.get(2));
            });
    posts.buildIndex(BY_RANK);
    long insertionTid = commit(tx -> posts.insert(tx, new Post("c", Set.of("z"), 9)));

    assertRefused("unique keys", List.of(references.get(2)), exchangeTid);
    assertThatThrownBy(() -> database.getClient().run(tx -> tx.undoCommits(insertionTid)))
        .hasMessageContaining("ObjectDatabase.undoCommits");
    DATABASE.openDatabase().undoCommits(exchangeTid, insertionTid);

    try (ObjectSnapshot snapshot = database.beginLatest()) {
      assertThat(posts.checkIndexes(snapshot).violations()).isEmpty();
      assertThat(posts.select(snapshot, BY_SLUG).listValues()).isEqualTo(originals);
      assertThat(posts.select(snapshot, BY_RANK).listValues()).isEqualTo(originals);
      assertThat(posts.select(snapshot, BY_TAG).equalTo("z").countEntries()).isZero();
    }
  }

  @Test
  void indexesStayExactWhileWritersUndoAndAnIndexIsBuilt() {
    IndexedCollection<Post> posts =
        database.openCollection("concurrent", Post.class, BY_SLUG, BY_TAG);
    List<Ref<Post>> references =
        database.run(
            tx ->
                IntStream.range(0, 12)
                    .mapToObj(index -> posts.insert(tx, new Post("s" + index, Set.of(), 0)))
                    .toList());

    List<CompletableFuture<Integer>> undoCounts =
        IntStream.range(0, 3)
            .mapToObj(
                seed ->
                    CompletableFuture.supplyAsync(
                        () -> editAndUndo(references, new Random(seed)),
                        Thread::startVirtualThread))
            .toList();
    posts.buildIndex(BY_RANK);

    assertThat(undoCounts.stream().mapToInt(CompletableFuture::join).sum()).isPositive();
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      assertThat(posts.checkIndexes(snapshot).violations()).isEmpty();
    }
  }

  /** Returns how many undos were saved. */
  private int editAndUndo(List<Ref<Post>> references, Random random) {
    int undoCount = 0;
    for (int round = 0; round < 60; round++) {
      Ref<Post> reference = references.get(random.nextInt(references.size()));
      Post post = new Post("s" + random.nextInt(24), Set.of("t" + random.nextInt(4)), round);
      try {
        long tid =
            commit(
                random.nextInt(20) == 0
                    ? tx -> tx.delete(reference)
                    : tx -> tx.set(reference, post));
        database.undoCommits(tid);
        undoCount++;
      } catch (ConflictException
          | ObjectNotFoundException
          | RefusedException
          | UniqueViolationException
          | UndoRefusedException _) {
        // Another thread has written the member or taken its key.
      }
    }
    return undoCount;
  }

  @Test
  void undoesTheInsertionAndDeletionOfOneMemberTogether() {
    IndexedCollection<Post> posts = database.openCollection("transient", Post.class, BY_SLUG);
    Ref<Note> edited = createNote("old");
    Ref<Post> post = database.run(tx -> posts.insert(tx, new Post("a", Set.of(), 1)));
    long insertionTid = database.getClient().getLastTid();
    long deletionTid = commit(tx -> tx.delete(post).set(edited, new Note("new")));

    database.undoCommits(insertionTid, deletionTid);

    assertThat(findText(database, edited)).hasValue("old");
    assertThat(database.read(posts::checkIndexes)).isEqualTo(new IndexReport(0, 0, List.of()));
  }

  /** The larger count takes the parallel rounds of a build. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3_000})
  void undoesInsertionsAfterAnIndexBuild(int postCount) {
    IndexedCollection<Post> posts =
        database.openCollection("inserted" + postCount, Post.class, BY_SLUG);
    long insertionTid =
        commit(
            tx ->
                IntStream.range(0, postCount)
                    .forEach(index -> posts.insert(tx, new Post("s" + index, Set.of("t"), 1))));
    posts.buildIndex(BY_RANK);
    posts.buildIndex(BY_TAG);

    database.undoCommits(insertionTid);

    assertThat(database.read(posts::checkIndexes)).isEqualTo(new IndexReport(0, 0, List.of()));
  }

  @Test
  void refusesEveryCommitOfAnIndexBuild() {
    IndexedCollection<Post> posts = database.openCollection("built", Post.class, BY_SLUG);
    long startTid = commit(tx -> posts.insert(tx, new Post("a", Set.of(), 1)));
    posts.buildIndex(BY_RANK);
    TidemarkClient client = database.getClient();

    assertThat(
            client
                .getHistory()
                .listCommits(startTid, client.getLastTid(), CommitFilter.ALL)
                .toList())
        .isNotEmpty()
        .allSatisfy(
            commit ->
                assertThatThrownBy(() -> database.undoCommits(commit.getTid()))
                    .isInstanceOf(UndoRefusedException.class));
  }

  @Test
  void restoresADeletedBlobAndDeletesACreatedOne() throws IOException {
    byte[] content = new byte[3 << 20];
    new Random(1).nextBytes(content);
    PersistentBlob blob;
    try (BlobUpload upload = database.getClient().uploadBlob(new ByteArrayInputStream(content))) {
      blob = database.run(tx -> PersistentBlob.create(tx, upload));
    }
    long creationTid = database.getClient().getLastTid();
    long deletionTid = commit(blob::delete);

    long undoTid = database.undoCommits(deletionTid);
    assertThat(database.<InputStream>read(blob::openStream)).hasBinaryContent(content);

    long secondUndoTid = database.undoCommits(deletionTid, undoTid);
    assertThat(database.<InputStream>read(blob::openStream)).hasBinaryContent(content);

    database.undoCommits(creationTid, deletionTid, undoTid, secondUndoTid);
    assertThatThrownBy(() -> database.<InputStream>read(blob::openStream))
        .isInstanceOf(ObjectNotFoundException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "false, none",
    "false, archive",
    "false, delete",
    "true, none",
    "true, archive",
    "true, delete"
  })
  void aFeedReportsAnObjectThatAnUndoTakesOutOfItsType(boolean isMember, String laterWrite) {
    IndexedCollection<Story> stories = database.openCollection("stories", Story.class);
    Draft draft = new Draft("embargoed", createNote("note"));
    Ref<Story> story =
        database.run(tx -> isMember ? stories.insert(tx, draft) : tx.<Story>create(draft));
    long publishTid = commit(tx -> tx.set(story, new Published("embargoed")));
    long lastTid =
        switch (laterWrite) {
          case "archive" -> commit(tx -> tx.set(story, new Archived("embargoed")));
          case "delete" -> commit(tx -> tx.delete(story));
          default -> publishTid;
        };

    database.undoCommits(publishTid, lastTid);

    try (ChangeFeed<Published> feed = database.changesSince(publishTid, Published.class)) {
      assertThat(feed.readBatch())
          .extracting(item -> Map.entry(item.reference().oid(), item.value()))
          .containsExactly(Map.entry(story.oid(), Optional.empty()));
      assertThat(feed.getSnapshot().get(story)).isEqualTo(draft);
      assertThat(stories.findMember(feed.getSnapshot(), story.oid()).isPresent())
          .isEqualTo(isMember);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void byteLevelUndoRefusesToHideAFormerTypeFromFeeds(boolean returnsToFirstType) {
    Draft draft = new Draft("embargoed", createNote("note"));
    Ref<Story> story = database.run(tx -> tx.<Story>create(draft));
    long publishTid = commit(tx -> tx.set(story, new Published("embargoed")));
    long lastTid = returnsToFirstType ? commit(tx -> tx.set(story, draft)) : publishTid;
    TidemarkClient client = database.getClient();

    assertThatThrownBy(() -> client.run(tx -> tx.undoCommits(publishTid, lastTid)))
        .isInstanceOf(UndoRefusedException.class)
        .hasMessageContaining("changed the type");

    Story unchanged = database.read(snapshot -> snapshot.get(story));
    long editTid =
        commit(
            tx ->
                tx.set(
                    story, returnsToFirstType ? new Draft("b", draft.note()) : new Published("b")));
    client.run(tx -> tx.undoCommits(editTid));
    assertThat(database.<Story>read(snapshot -> snapshot.get(story))).isEqualTo(unchanged);
  }

  /** A {@code valueLength} of -1 stands for an absent key. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 3, 8, 16, 17})
  void undoOfAnAdditionKeepsWhatTheKeyHeld(int valueLength) {
    TidemarkClient client = database.getClient();
    byte[] key = {1};
    byte[] value = valueLength < 0 ? null : new byte[valueLength];
    MapHandle handle = client.run(tx -> tx.createMap(4096));
    if (value != null) {
      writeMap(handle, map -> map.put(new TreeEntry(key, value, new long[0])));
    }
    long aloneTid = writeMap(handle, map -> map.add(key, 5));

    client.run(tx -> tx.undoCommits(aloneTid));

    assertThat(readValue(handle, key)).isEqualTo(value);
    long firstTid = writeMap(handle, map -> map.add(key, 5));
    long secondTid = writeMap(handle, map -> map.add(key, 2));
    if (value == null || valueLength == 8 || valueLength == 16) {
      client.run(tx -> tx.undoCommits(firstTid));
      assertThat(readValue(handle, key)).isEqualTo(TreeEntry.ofCounter(key, 2).value());
    } else {
      assertThatThrownBy(() -> client.run(tx -> tx.undoCommits(firstTid)))
          .hasMessageContaining("no count");
      client.run(tx -> tx.undoCommits(firstTid, secondTid));
      assertThat(readValue(handle, key)).isEqualTo(value);
    }
  }

  private long writeMap(MapHandle handle, Consumer<MapWriter> write) {
    try (Transaction tx = database.getClient().begin()) {
      write.accept(tx.openMap(handle, NodeCache.NONE));
      return tx.commit();
    }
  }

  private byte[] readValue(MapHandle handle, byte[] key) {
    TreeEntry entry =
        database.getClient().read(tx -> tx.openMap(handle, NodeCache.NONE).findEntry(key));
    return entry == null ? null : entry.value();
  }

  @Test
  void refusesToDeleteTheTargetOfAReferenceThatItKeeps() {
    Ref<Note> target = createNote("target");
    Ref<Note> holder = createNote("holder");
    commit(tx -> tx.set(holder, new Note("holder", List.of(target))));
    long holderDeletionTid = commit(tx -> tx.delete(holder));
    long targetDeletionTid = commit(tx -> tx.delete(target));
    long undoTid = commit(tx -> tx.undoCommits(holderDeletionTid, targetDeletionTid));

    assertRefused("restore references", List.of(target), holderDeletionTid, undoTid);

    database.undoCommits(holderDeletionTid, targetDeletionTid, undoTid);
    assertThat(findText(database, target)).hasValue("target");
  }

  @Test
  void refusesToRestoreAReferenceToAMapThatItDeletes() {
    TidemarkClient client = database.getClient();
    Transaction mapCreation = client.begin();
    MapHandle handle = mapCreation.createMap(4096);
    mapCreation.commit();
    Transaction holderCreation = client.begin();
    long holderOid = holderCreation.create(new byte[1], References.of(handle.rootOid()));
    long holderTid = holderCreation.commit();
    Transaction deletion = client.begin();
    deletion.undoCommits(holderTid);
    long deletionTid = deletion.commit();
    long mapDeletionTid = writeMap(handle, MapWriter::delete);
    Transaction restoration = client.begin();
    restoration.undoCommits(mapDeletionTid);
    long restorationTid = restoration.commit();

    assertThatThrownBy(() -> client.run(tx -> tx.undoCommits(deletionTid, restorationTid)))
        .as("undo that restores object %s", holderOid)
        .isInstanceOf(UndoRefusedException.class);
  }

  @Test
  void refusesToDeleteTheTargetOfAnEntryThatItKeeps() {
    Ref<Note> target = createNote("target");
    Transaction mapCreation = database.getClient().begin();
    MapHandle handle = mapCreation.createMap(4096);
    mapCreation.commit();
    writeMap(
        handle, map -> map.put(new TreeEntry(new byte[1], new byte[1], new long[] {target.oid()})));
    long clearTid = writeMap(handle, MapWriter::clear);
    long deletionTid = commit(tx -> tx.delete(target));
    long undoTid = commit(tx -> tx.undoCommits(clearTid, deletionTid));

    assertRefused("restore references", List.of(target), clearTid, undoTid);
  }

  @Test
  void refusesATidThatNoCommitHas() {
    createNote("first");
    long tid = database.getClient().getLastTid();

    assertRefused("no commit has the TID 1", List.of(), 1, tid);
    assertThatThrownBy(() -> database.undoCommits(tid + 1_000_000_000))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(database::undoCommits).isInstanceOf(IllegalArgumentException.class);
  }

  private void assertRefused(String reason, List<Ref<?>> objects, long... tids) {
    assertThatThrownBy(() -> database.undoCommits(tids))
        .hasMessageContaining(reason)
        .isInstanceOfSatisfying(
            UndoRefusedException.class,
            refusal ->
                assertThat(refusal.getOids())
                    .containsExactly(objects.stream().mapToLong(Ref::oid).toArray()));
  }

  private long commit(ObjectDatabase.Action<ObjectTransaction> body) {
    try (ObjectTransaction transaction = database.beginLatest()) {
      body.accept(transaction);
      return transaction.commit();
    }
  }

  private Ref<Note> createNote(String text) {
    return database.run(tx -> tx.create(new Note(text)));
  }

  private PersistentSortedMap<Integer, String> createMap(Map<Integer, String> entries) {
    return database.run(
        tx -> PersistentSortedMap.create(tx, Integer.class, String.class).putAll(tx, entries));
  }

  private Map<Integer, String> readMap(PersistentSortedMap<Integer, String> map) {
    return database.read(
        snapshot ->
            map.select(snapshot).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  private static Optional<String> findText(ObjectDatabase reader, Ref<Note> reference) {
    try (ObjectSnapshot snapshot = reader.beginLatest()) {
      return snapshot.find(reference).map(Note::text);
    }
  }
}
