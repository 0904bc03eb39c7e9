package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.BlobUpload;
import dev.tidemark.client.ObjectNotFoundException;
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
    ObjectDatabase database = DATABASE.openDatabase(Video.class);
    long startTid = database.getClient().getLastTid();
    long firstOid = createVideo(database).oid();
    Ref<Video> kept = createVideo(database);
    database.execute(tx -> tx.setRoot("video", kept));
    database
        .getClient()
        .collectGarbage(GarbageOptions.DEFAULT.withSnapshotTid(Long.MAX_VALUE), _ -> {});
    ObjectDatabase reader = DATABASE.openDatabase(Video.class);

    try (ObjectScan<Video> scan = reader.openScan(reader.planScan(), Video.class)) {
      assertThat(scan.readBatch()).extracting(ObjectScan.Item::reference).containsExactly(kept);
      assertThat(scan.readBatch()).isEmpty();
    }
    assertThat(reader.getClient().getStatistics().missCount()).isLessThan(CHUNK_COUNT);

    Map<Long, Boolean> existenceByOid = new HashMap<>();
    long missCount = reader.getClient().getStatistics().missCount();
    try (ChangeFeed<Video> feed = reader.changesSince(startTid, Video.class)) {
      for (var batch = feed.readBatch(); !batch.isEmpty(); batch = feed.readBatch()) {
        batch.forEach(item -> existenceByOid.put(item.reference().oid(), item.value().isPresent()));
      }
    }
    assertThat(existenceByOid)
        .containsEntry(firstOid, false)
        .containsEntry(kept.oid(), true)
        .hasSizeLessThan(CHUNK_COUNT);
    // The deleted chunks are loaded as absences, each at most twice.
    assertThat(reader.getClient().getStatistics().missCount() - missCount)
        .isLessThan(3 * CHUNK_COUNT);
  }

  private Ref<Video> createVideo(ObjectDatabase database) throws IOException {
    new Random(1).nextBytes(content);
    try (BlobUpload upload = database.getClient().uploadBlob(new ByteArrayInputStream(content))) {
      return database.run(tx -> tx.create(new Video("Launch", PersistentBlob.create(tx, upload))));
    }
  }
}
