package dev.tidemark.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.client.StaleVersionException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a web application needs across requests and processes. */
class OptimisticLockingTest {
  record Note(String text) {}

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final ObjectDatabase database = SERVER.openDatabase(Note.class);
  private final Ref<Note> note = database.run(tx -> tx.create(new Note("first")));
  private final long version = database.read(tx -> tx.getVersion(note));
  private final ObjectDatabase other = SERVER.openDatabase(Note.class);

  @Test
  void aVersionSavesOnceAndIsNeverRetried() {
    long tid = other.run(tx -> tx.setIfCurrent(note, version, new Note("second")).commit());
    assertThat(database.<Long>readAtLeast(tid, tx -> tx.getVersion(note))).isEqualTo(tid);

    for (long stale : new long[] {version, 0, -1, tid - 1, Long.MAX_VALUE}) {
      AtomicInteger attemptCount = new AtomicInteger();
      assertThatThrownBy(
              () ->
                  database.run(
                      tx -> {
                        attemptCount.incrementAndGet();
                        tx.setIfCurrent(note, stale, new Note("lost"));
                      }))
          .isInstanceOf(StaleVersionException.class);
      assertThat(attemptCount).hasValue(1);
    }
    assertThat(database.<Note>runAtLeast(tid, tx -> tx.get(note))).isEqualTo(new Note("second"));
  }

  @Test
  void aCommitAfterTheSnapshotMakesTheVersionStale() {
    assertThatThrownBy(
            () ->
                database.run(
                    tx -> {
                      tx.setIfCurrent(note, version, new Note("lost"));
                      other.run(inner -> inner.set(note, new Note("second")));
                    }))
        .isInstanceOf(StaleVersionException.class);
  }

  @Test
  void commitWithoutWritesChecksTheVersion() {
    database.execute(tx -> tx.checkCurrent(note, version));
    try (ObjectTransaction transaction = database.begin()) {
      transaction.checkCurrent(note, version);
      other.run(tx -> tx.set(note, new Note("second")));
      assertThatThrownBy(transaction::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void aVersionAboveTheSnapshotIsNotStale() {
    try (ObjectTransaction behind = database.begin()) {
      long tid = other.run(tx -> tx.set(note, new Note("second")).commit());
      assertThatThrownBy(() -> behind.setIfCurrent(note, tid, new Note("third")))
          .isExactlyInstanceOf(ConflictException.class);
      database.run(tx -> tx.setIfCurrent(note, tid, new Note("third")));
    }
  }

  @Test
  void ownWritesAndDeletionsHaveNoVersion() {
    long tid =
        database.run(
            tx -> {
              tx.set(note, new Note("second")).checkCurrent(note, version);
              assertThatThrownBy(() -> tx.getVersion(note))
                  .isInstanceOf(IllegalStateException.class);
              return tx.delete(note).commit();
            });
    assertThatThrownBy(() -> database.read(tx -> tx.getVersion(note)))
        .isInstanceOf(ObjectNotFoundException.class);
    assertThatThrownBy(() -> database.run(tx -> tx.setIfCurrent(note, tid, new Note("lost"))))
        .isInstanceOf(StaleVersionException.class);
  }

  @Test
  void aReadInsideARunSeesItsWrites() {
    List<String> texts = new ArrayList<>();
    database.run(
        tx -> {
          tx.set(note, new Note("second"));
          texts.add(database.read(inner -> inner.get(note).text()));
          texts.add(other.read(separate -> separate.get(note).text()));
          tx.afterCommit(_ -> texts.add(database.read(after -> after.get(note).text())));
        });
    assertThat(texts).containsExactly("second", "first", "second");
  }

  @Test
  void readAtLeastRepeatsARunWhoseSnapshotLags() {
    List<Long> tids = new ArrayList<>();
    List<Note> notes =
        database.run(
            _ -> {
              while (tids.size() < 2) {
                tids.add(other.run(tx -> tx.set(note, new Note("edit " + tids.size())).commit()));
              }
              return tids.stream()
                  .map(tid -> database.<Note>readAtLeast(tid, tx -> tx.get(note)))
                  .toList();
            });
    assertThat(notes).containsExactly(new Note("edit 1"), new Note("edit 1"));
  }

  @Test
  void readAtLeastRefusesAnOlderOuterSnapshot() {
    AtomicInteger attemptCount = new AtomicInteger();
    assertThatThrownBy(
            () ->
                database.run(
                    _ -> {
                      attemptCount.incrementAndGet();
                      long tid = other.run(tx -> tx.set(note, new Note("second")).commit());
                      return database.readAtLeast(tid, tx -> tx.get(note));
                    }))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("runAtLeast");
    assertThat(attemptCount).hasValue(2);
  }

  @Test
  void historyHasTheLabelAndMetadata() {
    byte[] metadata = "editor=7".getBytes(UTF_8);
    database.run(tx -> tx.setLabel("edit").setMetadata(metadata).set(note, new Note("second")));
    Revision<Note> revision = database.listRevisions(note, 1).getFirst();
    assertThat(revision.label()).isEqualTo("edit");
    assertThat(revision.metadata()).isEqualTo(metadata);
  }
}
