package dev.tidemark.testkit.client;

import static dev.tidemark.testkit.client.Texts.createText;
import static dev.tidemark.testkit.client.Texts.encode;
import static dev.tidemark.testkit.client.Texts.loadText;
import static dev.tidemark.testkit.client.Texts.readLatestText;
import static dev.tidemark.testkit.client.Texts.readText;
import static dev.tidemark.testkit.client.Texts.storeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.BlobUpload;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.transport.control.ControlClient;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients and servers that stop, restart and return. */
class OutageTest {
  @TempDir Path directory;

  @Test
  void unreachableServerMakesCacheHitsFailAndReturnsToTheSameCache() {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client =
            server.createClientBuilder().unavailableTimeout(Duration.ofSeconds(3)).connect()) {
      long oid = createText(client, "cached");
      try (ReadTransaction open = client.beginRead()) {
        server.setReachable(false);
        await().until(() -> !client.getStatistics().serving());
        assertThatThrownBy(() -> open.load(oid))
            .isInstanceOf(UnavailableException.class)
            .hasMessageContaining(server.getAddress());

        server.setReachable(true);
        await().until(() -> client.getStatistics().serving());
        assertThat(loadText(open, oid)).isEqualTo("cached");
      }
      assertThat(client.getStatistics().missCount()).isZero();
    }
  }

  /** At these offsets, the upload next needs its first snapshot, OIDs, and only a commit. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4 << 20, 6 << 20})
  void uploadOutlastsAnOutageLongerThanUnavailableTimeout(int outageOffset) throws Exception {
    byte[] content = BlobTest.createContent(10 << 20);
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client =
            await()
                .atMost(Duration.ofMinutes(1))
                .ignoreException(UnavailableException.class)
                .until(
                    server
                            .createClientBuilder()
                            .unavailableTimeout(Duration.ofMillis(500))
                            .retryTimeout(Duration.ofMinutes(2))
                        ::connect,
                    _ -> true);
        BlobUpload upload = client.startBlobUpload()) {
      upload.getOutputStream().write(content, 0, outageOffset);
      server.setReachable(false);
      await().until(() -> !client.getStatistics().serving());
      FutureTask<Long> blobOid =
          new FutureTask<>(
              () -> {
                upload
                    .getOutputStream()
                    .write(content, outageOffset, content.length - outageOffset);
                return client.run((Transaction transaction) -> transaction.createBlob(upload));
              });
      Thread.ofPlatform().start(blobOid);
      for (int count = 0; count < 3; count++) {
        assertThatThrownBy(client::beginRead).isInstanceOf(UnavailableException.class);
      }
      server.setReachable(true);

      long oid = blobOid.get();
      try (InputStream stream = client.read((ReadTransaction snapshot) -> snapshot.openBlob(oid))) {
        assertThat(stream.readAllBytes()).isEqualTo(content);
      }
    }
  }

  @Test
  void diskCacheSurvivesRestartsOfBothSidesAndLosesOnlyWhatChanged() {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient writer = server.createClientBuilder().connect()) {
      long changed = createText(writer, "old");
      long unchanged = createText(writer, "same");
      try (TidemarkClient reader =
          server.createClientBuilder().cacheDirectory(directory).connect()) {
        reader.read(transaction -> transaction.loadAll(changed, unchanged));
      }
      storeText(writer, changed, "new");
      server.restart();

      for (int restart = 0; restart < 2; restart++) {
        try (TidemarkClient reader =
            server.createClientBuilder().cacheDirectory(directory).connect()) {
          assertThat(readText(reader, unchanged)).isEqualTo("same");
          try (ReadTransaction transaction = reader.beginRead()) {
            transaction.setCacheAdmission(false);
            assertThat(loadText(transaction, changed)).isEqualTo("new");
          }
          assertThat(reader.getStatistics().hitCount()).isEqualTo(1);
          assertThat(reader.getStatistics().missCount()).isEqualTo(1);
        }
      }
    }
  }

  @Test
  void cacheOlderThanTheRetainedChangesIsResetExplicitly() {
    Map<String, String> settings =
        Map.of(
            "history.retention",
            "1s",
            "history.pin_grace",
            "1s",
            "changes.exact_retention",
            "1s",
            "changes.summary_retention",
            "1s",
            "storage.checkpoint_interval",
            "100ms");
    try (EmbeddedServer server = EmbeddedServer.start(settings);
        TidemarkClient writer = server.createClientBuilder().connect()) {
      long oid = createText(writer, "old");
      long cacheTid;
      try (TidemarkClient reader =
          server.createClientBuilder().cacheDirectory(directory).connect()) {
        readText(reader, oid);
        cacheTid = reader.getLastTid();
      }
      await()
          .atMost(Duration.ofSeconds(60))
          .untilAsserted(
              () -> {
                storeText(writer, oid, "new");
                assertThatThrownBy(() -> writer.changesSince(cacheTid).toList())
                    .isInstanceOf(SnapshotTooOldException.class);
                // A summary can outlive the exact changes, and would keep the cache valid.
                assertThat(server.getServer().getReplica().getChangeLog().getSummaryFloorTid())
                    .isGreaterThan(cacheTid);
              });

      try (TidemarkClient reader =
          server.createClientBuilder().cacheDirectory(directory).connect()) {
        assertThat(readText(reader, oid)).isEqualTo("new");
        assertThat(reader.getStatistics().cacheResetCount()).isEqualTo(1);
      }
    }
  }

  @Test
  void secondServerOnTheSameDataIsRefused() {
    Map<String, String> otherPorts =
        Map.of(
            "network.listen",
            FreePorts.findAddress(),
            "network.peer_listen",
            FreePorts.findAddress());
    try (EmbeddedServer server = EmbeddedServer.start(directory, Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      assertThatThrownBy(() -> EmbeddedServer.start(directory, otherPorts))
          .hasMessageContaining(directory.toString());
      assertThat(readText(client, createText(client, "unharmed"))).isEqualTo("unharmed");
    }
  }

  @Test
  void unusedOidsAreNotIssuedAgainAfterARestart() {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient holder = server.createClientBuilder().connect()) {
      long firstOid = holder.allocateOids(1000);
      server.restart();

      try (TidemarkClient other = server.createClientBuilder().connect()) {
        assertThat(other.allocateOids(1)).isGreaterThanOrEqualTo(firstOid + 1000);
      }
    }
  }

  @Test
  void clientStoppedBetweenVoteAndFinishDelaysWritersOnlyUntilItsVoteExpires() {
    try (EmbeddedServer server = EmbeddedServer.start(Map.of("commit.vote_timeout", "300ms"));
        TidemarkClient other = server.createClientBuilder().connect()) {
      long oid = createText(other, "old");
      try (TidemarkClient stopped = server.createClientBuilder().connect()) {
        stopped.begin().store(oid, encode("too late")).vote();
      }
      storeText(other, oid, "after the expiry");

      assertThat(readLatestText(other, oid)).isEqualTo("after the expiry");
    }
  }

  @Test
  void voteSurvivesARestartIfNothingChanged() {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      long oid = createText(client, "old");
      try (Transaction voted = client.begin()) {
        voted.store(oid, encode("new")).vote();
        server.restart();
        voted.finishWithRetry();
      }
      assertThat(readLatestText(client, oid)).isEqualTo("new");
    }
  }

  @Test
  void openSnapshotPinsItsVersionsAndAReclaimedOneIsRefused() {
    try (EmbeddedServer server =
            EmbeddedServer.start(Map.of("history.retention", "1s", "history.pin_grace", "2s"));
        TidemarkClient client = server.createClientBuilder().connect()) {
      long oid = createText(client, "first");
      long reclaimedTid = client.getLastTid();
      long pinnedTid = storeText(client, oid, "second");
      try (TidemarkClient reader = server.createClientBuilder().connect();
          ReadTransaction pinned = reader.beginAt(pinnedTid)) {
        storeText(client, oid, "third");
        await().atMost(Duration.ofSeconds(60)).until(() -> getHorizonTid(server) > reclaimedTid);

        try (ReadTransaction reclaimed = reader.beginAt(reclaimedTid)) {
          assertThatThrownBy(() -> reclaimed.load(oid)).isInstanceOf(SnapshotTooOldException.class);
        }
        assertThat(loadText(pinned, oid)).isEqualTo("second");
      }
    }
  }

  private static long getHorizonTid(EmbeddedServer server) {
    try (ControlClient control =
        ControlClient.connect(server.getAddress(), Duration.ofSeconds(30))) {
      return ServerStatus.fetch(control).horizonTid();
    }
  }

  @Test
  void builderNamesTheMissingOrWrongSetting() {
    assertThatThrownBy(() -> TidemarkClient.builder().inMemoryCache().connect())
        .hasMessageContaining("servers(");
    assertThatThrownBy(() -> TidemarkClient.builder().servers(FreePorts.findAddress()).connect())
        .hasMessageContaining("cacheDirectory(");
    assertThatThrownBy(() -> TidemarkClient.builder().lease(Duration.ZERO))
        .hasMessageContaining("lease is");
  }
}
