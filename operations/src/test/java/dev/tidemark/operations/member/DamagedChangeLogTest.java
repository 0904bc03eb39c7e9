package dev.tidemark.operations.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.server.node.StateDirectory;
import dev.tidemark.storage.StoreFiles;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedChangeLogTest {
  @TempDir Path directory;

  @Test
  void primaryAsksPeersForOutcomesThatItHasLost() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start();
        TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
      List<CommitId> commitIds = new CopyOnWriteArrayList<>();
      long tid =
          client
              .begin()
              .observeCommitIds(commitIds::add)
              .create(client.allocateOids(1), new byte[1])
              .commit();
      CommitId savedId = commitIds.getLast();
      CommitId unusedId = new CommitId(savedId.baseTid(), savedId.clientId() + 1, 1);
      damageChangeLog(cluster, TestCluster.waitForPrimary(cluster), tid);

      assertThat(client.resolveCommit(savedId)).hasValue(tid);
      assertThat(client.resolveCommit(unusedId)).isEmpty();
    }
  }

  @Test
  @ExpectedFailure(bug = 170, message = "CHANGES_EXPIRED")
  void changesSinceReturnsCommitsThatOnlyPeersRetain() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start();
        TidemarkClient client = CheckedLoad.connect(cluster.getClientAddress(0))) {
      long firstTid = client.begin().create(client.allocateOids(1), new byte[1]).commit();
      long lastTid = client.begin().create(client.allocateOids(1), new byte[1]).commit();
      assertThat(client.changesSince(firstTid).toList()).hasSize(1);
      damageChangeLog(cluster, 0, lastTid);

      assertThat(client.changesSince(firstTid).toList()).hasSize(1);
    }
  }

  /** Overwrites a server's change files once its checkpoint covers {@code tid}. */
  private static void damageChangeLog(LocalCluster cluster, int serverIndex, long tid)
      throws IOException {
    StateDirectory state =
        new StateDirectory(cluster.getDataDirectory(serverIndex).resolve("state"));
    TestCluster.waitUntil(
        "a checkpoint covers the commit",
        () -> state.readCheckpoint(new UUID(0, 0)).getLastTid() >= tid);
    for (String name : StoreFiles.listNames(state.getChangesDirectory(), ".changes")) {
      Files.write(state.getChangesDirectory().resolve(name), new byte[100]);
    }
  }
}
