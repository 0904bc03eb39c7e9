package dev.tidemark.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.BlobUpload;
import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BlobTest {
  private static final int CHUNK_BYTES = 256 << 10;

  private static EmbeddedServer server;
  private static TidemarkClient client;

  @BeforeAll
  static void startServer() {
    server = EmbeddedServer.start();
    client = server.createClientBuilder().connect();
  }

  @AfterAll
  static void stopServer() {
    client.close();
    server.close();
  }

  static byte[] createContent(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    new Random(sizeBytes).nextBytes(content);
    // A part of it is compressible.
    Arrays.fill(content, sizeBytes / 4, sizeBytes / 2, (byte) 7);
    return content;
  }

  static long createBlob(TidemarkClient writer, byte[] content) throws IOException {
    try (BlobUpload upload = writer.uploadBlob(new ByteArrayInputStream(content))) {
      return writer.run(transaction -> transaction.createBlob(upload));
    }
  }

  /** Reads the stream after its transaction has ended. */
  static byte[] readRange(TidemarkClient reader, long oid, long offset, long maxBytes)
      throws IOException {
    try (InputStream stream = reader.read(snapshot -> snapshot.openBlob(oid, offset, maxBytes))) {
      return stream.readAllBytes();
    }
  }

  @ParameterizedTest
  @ValueSource(
      ints = {0, 1, 16 << 10, (16 << 10) + 1, CHUNK_BYTES, 8 * CHUNK_BYTES, 37 * CHUNK_BYTES + 5})
  void readsBackEveryRange(int sizeBytes) throws IOException {
    byte[] content = createContent(sizeBytes);
    long oid = createBlob(client, content);

    long storedBytes = client.read(snapshot -> snapshot.getBlobSize(oid));
    assertThat(storedBytes).isEqualTo(sizeBytes);
    assertThat(Arrays.mismatch(readRange(client, oid, 0, Long.MAX_VALUE), content)).isEqualTo(-1);
    Random random = new Random(1);
    for (int round = 0; round < 10; round++) {
      int offset = random.nextInt(sizeBytes + 1);
      int maxBytes = random.nextInt(2 * CHUNK_BYTES);
      byte[] expected = Arrays.copyOfRange(content, offset, Math.min(sizeBytes, offset + maxBytes));
      assertThat(Arrays.mismatch(readRange(client, oid, offset, maxBytes), expected)).isEqualTo(-1);
    }
  }

  @Test
  void loadsOnlyTheChunksOfARangeAndCachesNone() throws IOException {
    try (TidemarkClient other = server.createClientBuilder().connect()) {
      byte[] content = createContent(20 * CHUNK_BYTES);
      long oid = createBlob(other, content);
      long missCount = other.getStatistics().missCount();

      try (InputStream stream = other.read(snapshot -> snapshot.openBlob(oid))) {
        stream.skipNBytes(19 * CHUNK_BYTES + 3);
        assertThat((byte) stream.read()).isEqualTo(content[19 * CHUNK_BYTES + 3]);
      }
      assertThat(readRange(other, oid, CHUNK_BYTES - 1, 2)).hasSize(2);
      other.run(transaction -> transaction.delete(oid));

      assertThat(other.getStatistics().missCount() - missCount).isEqualTo(3);
      // The manifest, its tombstone and the tombstone of the upload.
      assertThat(other.getStatistics().cacheEntryCount()).isLessThanOrEqualTo(3);
      assertThatThrownBy(() -> readRange(other, oid, 0, 1))
          .isInstanceOf(ObjectNotFoundException.class);
    }
  }

  @Test
  void transactionReadsItsOwnBlobThatWasUploadedAfterItsSnapshot() throws IOException {
    byte[] content = createContent(CHUNK_BYTES + 1);
    try (Transaction transaction = client.begin();
        BlobUpload upload = client.uploadBlob(new ByteArrayInputStream(content));
        ReadTransaction earlier = client.beginRead()) {
      long oid = transaction.createBlob(upload);
      assertThat(transaction.openBlob(oid).readAllBytes()).isEqualTo(content);
      transaction.commit();

      assertThat(earlier.exists(oid)).isFalse();
      assertThat(readRange(client, oid, 0, Long.MAX_VALUE)).isEqualTo(content);
    }
  }

  @Test
  void uploadMayBeClosedBeforeItsTransactionCommits() throws IOException {
    byte[] content = createContent(CHUNK_BYTES);
    try (Transaction transaction = client.begin()) {
      long oid;
      try (BlobUpload upload = client.uploadBlob(new ByteArrayInputStream(content))) {
        oid = transaction.createBlob(upload);
      }
      // This batch commit follows any that the close has started.
      createBlob(client, content);
      transaction.commit();

      assertThat(readRange(client, oid, 0, Long.MAX_VALUE)).isEqualTo(content);
    }
  }

  @Test
  void preloadStopsAtABlob() throws IOException {
    long oid = createBlob(client, createContent(20_000));
    try (TidemarkClient other = server.createClientBuilder().connect();
        ReadTransaction snapshot = other.beginLatest()) {
      snapshot.preload(2, oid);

      long chunkOid = snapshot.loadVersion(oid).referencedOids()[0];
      snapshot.preload(2, oid);
      assertThat(snapshot.findCachedStartTid(chunkOid)).isZero();
    }
  }

  @Test
  void uploadServesEachAttemptButOnlyOneCommit() throws IOException {
    byte[] content = createContent(CHUNK_BYTES);
    try (BlobUpload upload = client.uploadBlob(new ByteArrayInputStream(content))) {
      server.injectConflict();
      long oid = client.run(transaction -> transaction.createBlob(upload));

      assertThat(readRange(client, oid, 0, Long.MAX_VALUE)).isEqualTo(content);
      assertThatThrownBy(() -> client.run(transaction -> transaction.createBlob(upload)))
          .hasMessageContaining("already created a blob");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uploadSurvivesUnknownOutcomesAndDisconnections(boolean saved) throws IOException {
    byte[] content = createContent(48 * CHUNK_BYTES);
    try (BlobUpload upload = client.startBlobUpload()) {
      try (OutputStream stream = upload.getOutputStream()) {
        // The first three parts also write the upload object, and the fourth only checks it.
        for (int part = 0; part < 6; part++) {
          if (part < 4) {
            server.injectUnknownOutcome(saved);
          }
          stream.write(content, part * 8 * CHUNK_BYTES, 8 * CHUNK_BYTES);
        }
        server.disconnectClients();
      }
      long oid = client.run(transaction -> transaction.createBlob(upload));

      assertThat(Arrays.mismatch(readRange(client, oid, 0, Long.MAX_VALUE), content)).isEqualTo(-1);
    }
  }

  @Test
  void refusesWritesOfBlobsAndInvalidRanges() throws IOException {
    long oid = createBlob(client, createContent(CHUNK_BYTES));
    long chunkOid = client.read(snapshot -> snapshot.loadVersion(oid).referencedOids()[0]);

    for (long writtenOid : new long[] {oid, chunkOid}) {
      assertThatThrownBy(() -> client.run(writer -> writer.store(writtenOid, new byte[1])))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("cannot change");
    }
    assertThatThrownBy(() -> readRange(client, oid, CHUNK_BYTES + 1, 1))
        .hasMessageContaining("ends at offset " + CHUNK_BYTES);
    assertThatThrownBy(() -> readRange(client, chunkOid, 0, 1)).hasMessageContaining("is no blob");
  }
}
