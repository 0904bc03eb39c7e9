package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testkit.EmbeddedServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The positions of scans and feeds are valid in their own history only. */
class StoredPositionTest {
  record Note(int number) {}

  record Progress(ScanPosition scan, FeedPosition feed) {}

  /** As release 0.3 stored it. */
  @StoredType(name = "ScanPosition")
  record OldScanPosition(long snapshotTid, long nextOid, long endOidExclusive) {}

  @StoredType(name = "Job")
  record OldJob(OldScanPosition scan) {}

  @StoredType(name = "Job")
  record Job(ScanPosition scan) {}

  private final EmbeddedServer server = EmbeddedServer.start();
  private final TidemarkClient client = server.createClientBuilder().connect();
  private final ObjectDatabase database =
      ObjectDatabase.open(client, Note.class, Progress.class, Job.class);

  @AfterEach
  void stopServer() {
    try (server) {
      client.close();
    }
  }

  @Test
  void storedPositionsResumeInALaterEpoch() {
    createNote(database, 1);
    Progress taken = takePositions(database);
    Ref<Progress> reference = database.run(tx -> tx.create(taken));
    server.restart();
    createNote(database, 2);
    Progress progress = ObjectDatabase.open(client, Progress.class).read(tx -> tx.get(reference));

    try (ObjectScan<Note> scan = database.openScan(progress.scan(), Note.class);
        ChangeFeed<Note> feed = database.changesSince(progress.feed(), Note.class)) {
      assertThat(scan.readBatch()).extracting(item -> item.value().number()).containsExactly(1);
      assertThat(feed.readBatch())
          .extracting(item -> item.value().orElseThrow().number())
          .containsExactly(2);
      assertThat(scan.getPosition().epochId()).isEqualTo(progress.scan().epochId());
      assertThat(feed.getPosition().epochId()).isNotNull().isNotEqualTo(progress.feed().epochId());
    }
  }

  /** The other history's TIDs are first above this one's last, and then within its range. */
  @Test
  void positionsOfAnotherHistoryAreRefused() {
    Progress foreign;
    try (EmbeddedServer other = EmbeddedServer.start();
        TidemarkClient otherClient = other.createClientBuilder().connect()) {
      ObjectDatabase otherDatabase = ObjectDatabase.open(otherClient, Note.class);
      createNote(otherDatabase, 1);
      foreign = takePositions(otherDatabase);
    }

    for (int round = 0; round < 2; round++) {
      assertThatThrownBy(() -> database.openScan(foreign.scan().split(2).getLast(), Note.class))
          .isInstanceOf(HistoryDivergedException.class);
      assertThatThrownBy(() -> database.changesSince(foreign.feed(), Note.class))
          .isInstanceOf(HistoryDivergedException.class);
      createNote(database, 2);
    }
  }

  @Test
  void positionWithoutAnEpochStillResumes() {
    createNote(database, 1);
    ScanPosition plan = database.planScan();
    OldJob job = new OldJob(new OldScanPosition(plan.snapshotTid(), 0, plan.endOidExclusive()));
    long oid = ObjectDatabase.open(client, OldJob.class).run(tx -> tx.create(job)).oid();

    ScanPosition position = database.read(tx -> tx.get(new Ref<Job>(oid))).scan();
    try (ObjectScan<Note> scan = database.openScan(position, Note.class)) {
      assertThat(scan.readBatch()).hasSize(1);
    }
  }

  private static void createNote(ObjectDatabase target, int number) {
    target.run(tx -> tx.create(new Note(number)));
  }

  private static Progress takePositions(ObjectDatabase source) {
    ScanPosition plan = source.planScan();
    try (ChangeFeed<Note> feed = source.changesSince(plan.toFeedPosition(), Note.class)) {
      return new Progress(plan, feed.getPosition());
    }
  }
}
