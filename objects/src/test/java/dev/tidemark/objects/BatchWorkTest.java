package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testkit.EmbeddedServer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchWorkTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  record Page(int number) {}

  record Note(int number) {}

  record Other(int number) {}

  record Attachment(int number, Bytes content) {}

  private final ObjectDatabase database = SERVER.openDatabase(Page.class, Note.class, Other.class);

  @Test
  void resumedWorkersScanOneSnapshotWithoutCaching() {
    List<Ref<Page>> pages =
        database.run(
            tx -> {
              tx.create(new Other(0));
              tx.unwrap().create(new byte[] {1, 2, 3});
              return IntStream.range(0, 3000)
                  .mapToObj(number -> tx.create(new Page(number)))
                  .toList();
            });
    ScanPosition plan = database.planScan();
    database.run(
        tx -> {
          tx.set(pages.get(1), new Page(-1));
          tx.delete(pages.get(2));
          tx.create(new Page(-2));
        });
    ObjectDatabase worker = SERVER.openDatabase(Page.class);
    List<Integer> numbers = new ArrayList<>();
    for (ScanPosition part : plan.split(3)) {
      for (ScanPosition position = part; !position.isFinished(); ) {
        try (ObjectScan<Page> scan = worker.openScan(position, Page.class)) {
          for (int batch = 0; batch < 6; batch++) {
            scan.readBatch().forEach(item -> numbers.add(item.value().number()));
          }
          position = scan.getPosition();
        }
      }
    }
    assertThat(numbers.stream().sorted().toList())
        .isEqualTo(IntStream.range(0, 3000).boxed().toList());
    worker.read(
        tx -> {
          assertThat(pages).allMatch(page -> tx.unwrap().findCachedStartTid(page.oid()) == 0);
        });
  }

  record Draft(int number) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkIndexesPreservesCacheAdmission(boolean isEnabled) {
    Ref<Draft> draft = SERVER.openDatabase(Draft.class).run(tx -> tx.create(new Draft(1)));
    ObjectDatabase reader = SERVER.openDatabase(Draft.class);
    IndexedCollection<Draft> drafts = reader.openCollection("drafts", Draft.class);
    try (ObjectTransaction transaction = reader.begin()) {
      transaction.unwrap().setCacheAdmission(isEnabled);
      var _ = drafts.checkIndexes(transaction);

      assertThat(transaction.get(draft)).isEqualTo(new Draft(1));
      assertThat(transaction.unwrap().findCachedStartTid(draft.oid()) > 0).isEqualTo(isEnabled);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readBatchPreservesCacheAdmission(boolean isEnabled) {
    Ref<Draft> draft = SERVER.openDatabase(Draft.class).run(tx -> tx.create(new Draft(1)));
    ObjectDatabase reader = SERVER.openDatabase(Draft.class);
    try (ObjectScan<Draft> scan = reader.openScan(reader.planScan(), Draft.class)) {
      ObjectSnapshot snapshot = scan.getSnapshot();
      snapshot.unwrap().setCacheAdmission(isEnabled);
      assertThat(scan.readBatch()).isNotEmpty();

      assertThat(snapshot.get(draft)).isEqualTo(new Draft(1));
      assertThat(snapshot.unwrap().findCachedStartTid(draft.oid()) > 0).isEqualTo(isEnabled);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clearFollowsCacheAdmission(boolean isEnabled) {
    PersistentSortedMap<Integer, Draft> map =
        SERVER
            .openDatabase(Draft.class)
            .run(
                tx -> {
                  var created = PersistentSortedMap.create(tx, Integer.class, Draft.class, 256);
                  for (int key = 0; key < 500; key++) {
                    created.put(tx, key, new Draft(key));
                  }
                  return created;
                });
    ObjectDatabase other = SERVER.openDatabase(Draft.class);
    try (ObjectTransaction transaction = other.begin()) {
      transaction.unwrap().setCacheAdmission(isEnabled);
      map.clear(transaction);

      assertThat(other.getClient().getStatistics().cacheEntryCount() > 0).isEqualTo(isEnabled);
    }
  }

  record Outlier(int number) {}

  @Test
  void scanSkipsUnusedOids() {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      long lowOid = client.allocateOids(1);
      client.claimOids(1L << 37);
      ObjectDatabase sparse = ObjectDatabase.open(client, Outlier.class);
      Ref<Outlier> template = sparse.run(tx -> tx.create(new Outlier(1)));
      copyObject(client, template.oid(), lowOid);
      sparse.run(tx -> tx.set(template, new Outlier(2)));
      copyObject(client, template.oid(), 1L << 36);
      sparse.run(tx -> tx.delete(template));

      try (ObjectScan<Outlier> scan = sparse.openScan(sparse.planScan(), Outlier.class)) {
        assertThat(
                Stream.generate(scan::readBatch)
                    .takeWhile(items -> !items.isEmpty())
                    .flatMap(List::stream))
            .map(item -> item.value().number())
            .containsExactly(1, 2);
        assertThat(scan.getPosition().isFinished()).isTrue();
      }
    }
  }

  private static void copyObject(TidemarkClient client, long sourceOid, long targetOid) {
    client.run(tx -> tx.create(targetOid, tx.load(sourceOid)));
  }

  @Test
  void scanAndFeedBoundBatchesOfLargeObjectsThatFollowSmallOnes() {
    ObjectDatabase attachments = SERVER.openDatabase(Attachment.class);
    long startTid = attachments.getClient().getLastTid();
    List<Integer> expected = IntStream.range(0, 300).boxed().toList();
    for (int number : expected) {
      int sizeBytes = number == 299 ? 20 << 20 : number < 294 ? 10 : 6 << 20;
      attachments.run(tx -> tx.create(new Attachment(number, Bytes.copyOf(new byte[sizeBytes]))));
    }

    try (ObjectScan<Attachment> scan =
            attachments.openScan(attachments.planScan(), Attachment.class);
        ChangeFeed<Attachment> feed = attachments.changesSince(startTid, Attachment.class)) {
      List<List<Integer>> scanned =
          Stream.generate(scan::readBatch)
              .takeWhile(items -> !items.isEmpty())
              .map(items -> items.stream().map(item -> item.value().number()).toList())
              .toList();
      List<List<Integer>> changed =
          Stream.generate(feed::readBatch)
              .takeWhile(items -> !items.isEmpty())
              .map(
                  items -> items.stream().map(item -> item.value().orElseThrow().number()).toList())
              .toList();
      for (List<List<Integer>> batches : List.of(scanned, changed)) {
        assertThat(batches.stream().flatMap(List::stream))
            .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(batches)
            .allMatch(batch -> batch.stream().filter(number -> number >= 294).count() <= 2);
      }
    }
  }

  @Test
  void splitCoversEveryOidOnce() {
    for (int partCount = 1; partCount < 12; partCount++) {
      assertThat(
              new ScanPosition(1, 3, 10)
                  .split(partCount).stream()
                      .flatMapToLong(
                          part -> LongStream.range(part.nextOid(), part.endOidExclusive())))
          .containsExactly(3L, 4L, 5L, 6L, 7L, 8L, 9L);
    }
  }

  @Test
  void changeFeedKeepsACopyCurrent() {
    Random random = new Random(1);
    Map<Ref<Note>, Note> expected = new HashMap<>();
    Map<Ref<Note>, Note> copy = new HashMap<>();
    long resumeTid = database.getClient().getLastTid();
    for (int round = 0; round < 5; round++) {
      for (int commit = 0; commit < 10; commit++) {
        changeNotes(expected, random);
      }
      // The first feed is abandoned after one batch.
      for (int maxBatchCount : new int[] {1, Integer.MAX_VALUE}) {
        try (ChangeFeed<Note> feed = database.changesSince(resumeTid, Note.class)) {
          Stream.generate(feed::readBatch)
              .limit(maxBatchCount)
              .takeWhile(items -> !items.isEmpty())
              .flatMap(List::stream)
              .forEach(item -> copy.compute(item.reference(), (_, _) -> item.value().orElse(null)));
          resumeTid = feed.getResumeTid();
        }
      }
      assertThat(copy).isEqualTo(expected);
      assertThat(resumeTid).isEqualTo(database.getClient().getLastTid());
    }
  }

  private void changeNotes(Map<Ref<Note>, Note> notes, Random random) {
    try (ObjectTransaction tx = database.begin()) {
      for (Ref<Note> reference : List.copyOf(notes.keySet())) {
        int choice = random.nextInt(20);
        if (choice == 0) {
          tx.delete(reference);
          notes.remove(reference);
        } else if (choice == 1) {
          notes.put(reference, tx.update(reference, note -> new Note(note.number() + 1)));
        }
      }
      IntStream.range(0, 10).mapToObj(Note::new).forEach(note -> notes.put(tx.create(note), note));
      tx.create(new Other(0));
      tx.commit();
    }
  }
}
