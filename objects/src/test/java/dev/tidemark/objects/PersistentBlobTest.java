package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.BlobUpload;
import dev.tidemark.client.ObjectNotFoundException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

final class PersistentBlobTest {
  @RegisterExtension static final TestDatabase DATABASE = new TestDatabase();

  record Video(String title, PersistentBlob content) {}

  private final byte[] content = new byte[3 << 20];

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

  private Ref<Video> createVideo(ObjectDatabase database) throws IOException {
    new Random(1).nextBytes(content);
    try (BlobUpload upload = database.getClient().uploadBlob(new ByteArrayInputStream(content))) {
      return database.run(tx -> tx.create(new Video("Launch", PersistentBlob.create(tx, upload))));
    }
  }
}
