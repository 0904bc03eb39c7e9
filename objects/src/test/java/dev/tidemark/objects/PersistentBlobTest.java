package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.BlobUpload;
import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.GarbageOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

final class PersistentBlobTest {
  @RegisterExtension static final TestDatabase DATABASE = new TestDatabase();

  private static final int CHUNK_COUNT = 48;

  record Empty() {}

  record Video(String title, PersistentBlob content) {}

  private final byte[] content = new byte[CHUNK_COUNT << 18];

  @Test
  void storesABlobInAFieldAndDeletesItWithoutALoad() throws IOException {
    Ref<Video> reference = createVideo(DATABASE.openDatabase(Video.class));
    ObjectDatabase reader = DATABASE.openDatabase(Video.class);
    PersistentBlob blob = reader.read(snapshot -> snapshot.get(reference).content());

    assertThat(blob.sizeBytes()).isEqualTo(content.length);
    InputStream range = reader.read(snapshot -> blob.openStream(snapshot, 1_000_000, 100_000));
    assertThat(range).hasBinaryContent(Arrays.copyOfRange(content, 1_000_000, 1_100_000));

    ObjectDatabase deleter = DATABASE.openDatabase(Video.class);
    deleter.execute(blob::delete);
    assertThat(deleter.getClient().getStatistics().missCount()).isZero();
    assertThatThrownBy(() -> deleter.read(snapshot -> blob.openStream(snapshot)))
        .isInstanceOf(ObjectNotFoundException.class);
  }

  @Test
  void scansAndFeedsLoadNoChunk() throws IOException {
    ObjectDatabase database = DATABASE.openDatabase(Video.class, Empty.class);
    TidemarkClient client = database.getClient();
    collectAllVideos(database);
    long startTid = client.getLastTid();
    Ref<Video> video = createVideo(database);

    long missCount = client.getStatistics().missCount();
    try (ObjectScan<Video> scan = database.openScan(database.planScan(), Video.class)) {
      assertThat(scan.readBatch()).extracting(ObjectScan.Item::reference).containsExactly(video);
      assertThat(scan.readBatch()).isEmpty();
    }
    assertThat(readFeed(database, startTid)).containsExactly(Map.entry(video, true));
    assertThat(client.getStatistics().missCount() - missCount).isLessThan(CHUNK_COUNT);

    startTid = client.getLastTid();
    collectAllVideos(database);
    missCount = client.getStatistics().missCount();
    assertThat(readFeed(database, startTid)).containsExactly(Map.entry(video, false));
    // It loads the absence of each chunk, but not the version before.
    assertThat(client.getStatistics().missCount() - missCount).isLessThan(2 * CHUNK_COUNT);
  }

  private static void collectAllVideos(ObjectDatabase database) {
    database.execute(tx -> tx.setRoot("empty", tx.create(new Empty())));
    database
        .getClient()
        .collectGarbage(GarbageOptions.DEFAULT.withSnapshotTid(Long.MAX_VALUE), _ -> {});
  }

  /** Returns whether each reported video exists. */
  private static Map<Ref<Video>, Boolean> readFeed(ObjectDatabase database, long afterTid) {
    Map<Ref<Video>, Boolean> existence = new HashMap<>();
    try (ChangeFeed<Video> feed = database.changesSince(afterTid, Video.class)) {
      for (var batch = feed.readBatch(); !batch.isEmpty(); batch = feed.readBatch()) {
        batch.forEach(item -> existence.put(item.reference(), item.value().isPresent()));
      }
    }
    return existence;
  }

  private Ref<Video> createVideo(ObjectDatabase database) throws IOException {
    new Random(1).nextBytes(content);
    try (BlobUpload upload = database.getClient().uploadBlob(new ByteArrayInputStream(content))) {
      return database.run(tx -> tx.create(new Video("Launch", PersistentBlob.create(tx, upload))));
    }
  }
}
