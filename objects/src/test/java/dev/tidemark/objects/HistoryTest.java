package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.CommitSummary;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.UndoRefusedException;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.Limits;
import dev.tidemark.testkit.EmbeddedServer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

final class HistoryTest {
  @RegisterExtension static final TestDatabase DATABASE = new TestDatabase();

  record Note(String text) {}

  record Other(int number) {}

  private final ObjectDatabase database = DATABASE.openDatabase(Note.class, Other.class);

  @Test
  void listsAnObjectsRevisionsPastItsDeletion() {
    Ref<Note> note = database.run(tx -> tx.create(new Note("first")));
    long editTid =
        commit(
            database,
            "edit",
            tx -> tx.set(note, new Note("second")).unwrap().setMetadata(new byte[] {7}));
    database.undoCommits(commit(database, "delete", tx -> tx.delete(note)));

    List<Revision<Note>> revisions = DATABASE.openDatabase(Note.class).listRevisions(note, 10);

    assertThat(revisions)
        .extracting(Revision::label, revision -> revision.value().map(Note::text).orElse(null))
        .containsExactly(
            tuple("undo", "second"),
            tuple("delete", null),
            tuple("edit", "second"),
            tuple("", "first"));
    assertThat(revisions.get(2).tid()).isEqualTo(editTid);
    assertThat(revisions.get(2).metadata()).containsExactly(7);
    assertThat(database.listRevisions(note, 1)).hasSize(1);
  }

  @Test
  void listsOnlyTheWritesOfOneKey() {
    PersistentSortedMap<Integer, String> map =
        database.run(tx -> PersistentSortedMap.create(tx, Integer.class, String.class));
    commit(database, "put", tx -> map.put(tx, 1, "a"));
    commit(database, "other key", tx -> map.put(tx, 2, "b"));
    commit(database, "remove", tx -> map.remove(tx, 1));
    commit(database, "clear without the key", map::clear);
    commit(database, "put again", tx -> map.put(tx, 1, "c"));
    commit(database, "delete", map::delete);

    assertThat(database.listRevisions(map, 1, 10))
        .extracting(Revision::label, revision -> revision.value().orElse(null))
        .containsExactly(
            tuple("delete", null),
            tuple("put again", "c"),
            tuple("remove", null),
            tuple("put", "a"));
  }

  @Test
  void beginsAtTheTimeOfEachRevision() {
    Ref<Note> note = database.run(tx -> tx.create(new Note("0")));
    for (String text : List.of("1", "2", "3")) {
      database.run(tx -> tx.set(note, new Note(text)));
    }

    for (Revision<Note> revision : database.listRevisions(note, 10)) {
      try (ObjectSnapshot at = database.beginAt(revision.time());
          ObjectSnapshot before = database.beginAt(revision.time().minusNanos(1000))) {
        assertThat(at.find(note)).isEqualTo(revision.value());
        assertThat(before.find(note)).isNotEqualTo(revision.value());
      }
    }
    try (ObjectSnapshot latest = database.beginAt(Instant.MAX)) {
      assertThat(latest.get(note).text()).isEqualTo("3");
    }
  }

  @Test
  void listsCommitsInBothDirectionsAcrossPagesAndWindows() {
    TidemarkClient client = database.getClient();
    long startTid = client.getLastTid();
    List<Long> tids = new ArrayList<>();
    for (int index = 0; index < 80; index++) {
      tids.add(
          commit(
              database,
              "large",
              tx ->
                  tx.unwrap()
                      .setMetadata(new byte[Limits.MAX_METADATA_BYTES])
                      .create(new byte[1])));
      commit(database, "skipped", tx -> tx.create(new Note("skipped")));
    }
    CommitFilter filter = CommitFilter.ALL.withLabel("large");

    assertThat(
            client
                .getHistory()
                .listCommits(startTid, client.getLastTid(), filter)
                .map(CommitSummary::getTid))
        .isEqualTo(tids);
    assertThat(client.getHistory().listLatestCommits(filter).map(CommitSummary::getTid))
        .isEqualTo(tids.reversed());
  }

  @Test
  void deletionInAFeedCarriesThePreviousValue() {
    Ref<Note> note = database.run(tx -> tx.create(new Note("first")));
    Ref<Other> other = database.run(tx -> tx.create(new Other(1)));
    long startTid = database.getClient().getLastTid();
    database.run(tx -> tx.set(note, new Note("last")));
    database.run(tx -> tx.delete(note).delete(other));

    try (ChangeFeed<Note> feed = database.changesSince(startTid, Note.class)) {
      assertThat(feed.readBatch())
          .containsOnly(
              new ChangeFeed.Item<>(note, Optional.empty(), Optional.of(new Note("last"))));
    }
  }

  /** Bug 764. The watermark's pin moves on first, so that only the past snapshot holds its TID. */
  @Test
  void trimSparesAPastSnapshotFromItsFirstMoment() {
    try (EmbeddedServer server = EmbeddedServer.start(Map.of("history.pin_grace", "1s"));
        TidemarkClient client = server.createClientBuilder().connect()) {
      long oid = client.run(tx -> tx.create(new byte[] {0}));
      long[] tids = new long[4];
      for (int index = 0; index < tids.length; index++) {
        tids[index] = client.begin().store(oid, new byte[] {(byte) index}).commit();
      }
      long lastTid = tids[tids.length - 1];
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> client.getHistory().trimHistory(tids[1]) == tids[1]);

      try (ReadTransaction past = client.beginAt(tids[1])) {
        assertThat(client.getHistory().trimHistory(lastTid)).isEqualTo(tids[1]);
        assertThat(past.load(oid)).containsExactly(1);
      }
    }
  }

  @Test
  void trimSparesOpenSnapshotsAndThenEndsRevisionsAndUndo() {
    try (EmbeddedServer server = EmbeddedServer.start(Map.of("history.pin_grace", "1s"));
        TidemarkClient client = server.createClientBuilder().connect()) {
      ObjectDatabase trimmed = ObjectDatabase.open(client, Note.class);
      Ref<Note> note = trimmed.run(tx -> tx.create(new Note("first")));
      Ref<Note> restored = trimmed.run(tx -> tx.create(new Note("restored")));
      long editTid;
      long lastTid;
      try (ObjectSnapshot open = trimmed.beginLatest()) {
        editTid = commit(trimmed, "edit", tx -> tx.set(note, new Note("second")));
        lastTid = trimmed.undoCommits(commit(trimmed, "delete", tx -> tx.delete(restored)));
        await().until(() -> client.getHistory().trimHistory(lastTid) >= open.getSnapshotTid());
        assertThat(client.getHistory().getHorizonTid()).isEqualTo(open.getSnapshotTid());
      }
      await().until(() -> client.getHistory().trimHistory(lastTid) == lastTid);
      server.restart();

      try (TidemarkClient coldClient = server.createClientBuilder().connect()) {
        ObjectDatabase cold = ObjectDatabase.open(coldClient, Note.class);
        assertThat(cold.listRevisions(note, 10)).extracting(Revision::tid).containsExactly(editTid);
        assertThat(cold.<Note>read(snapshot -> snapshot.get(restored)).text())
            .isEqualTo("restored");
        assertThatThrownBy(() -> cold.undoCommits(editTid))
            .isInstanceOf(UndoRefusedException.class)
            .hasMessageContainingAll("history no longer has", "OID: " + note.oid());
      }
    }
  }

  private static long commit(
      ObjectDatabase target, String label, ObjectDatabase.Action<ObjectTransaction> body) {
    try (ObjectTransaction transaction = target.beginLatest()) {
      transaction.unwrap().setLabel(label);
      body.accept(transaction);
      return transaction.commit();
    }
  }
}
