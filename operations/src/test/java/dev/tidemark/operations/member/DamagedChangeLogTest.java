package dev.tidemark.operations.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.io.Disk;
import dev.tidemark.client.Change;
import dev.tidemark.client.CommitHistory;
import dev.tidemark.client.CommitSummary;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.operations.inspect.ChangesCommand;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.storage.StoreFiles;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.tree.TreeEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@StartsProcesses
class DamagedChangeLogTest {
  /** The TIDs of one cluster differ by multiples of this. Other values need no change record. */
  private static final int TID_STEP = 8;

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

  @Test
  void changesExpireOnlyOnceEveryPeerHasAnsweredWithoutThem() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start();
        TidemarkClient client = connectWithLongTimeout(cluster)) {
      long firstTid = client.begin().create(client.allocateOids(1), new byte[1]).commit();
      long lastTid = client.begin().create(client.allocateOids(1), new byte[1]).commit();
      cluster.stopServer(2);
      damageChangeLog(cluster, 0, lastTid);
      damageChangeLog(cluster, 1, lastTid);

      CompletableFuture<List<Long>> tids =
          CompletableFuture.supplyAsync(
              () -> client.changesSince(firstTid).map(Change::tid).toList(),
              Thread::startVirtualThread);
      restartPeerAfterFailedRequest(cluster, tids);
      assertThat(tids.join()).startsWith(lastTid);

      damageChangeLog(cluster, 2, lastTid);
      assertThatThrownBy(() -> client.changesSince(firstTid).toList())
          .isInstanceOf(SnapshotTooOldException.class);
    }
  }

  @Test
  void containsTidAndFindCommitUseTheRecordsOfPeers() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start();
        TidemarkClient client = CheckedLoad.connect(cluster.getClientAddress(0))) {
      long firstTid = commitAroundUnusedTid(client);
      byte[] metadata = {1, 2, 3};
      long lastTid =
          client.begin().setMetadata(metadata).create(client.allocateOids(1), new byte[1]).commit();
      damageChangeLog(cluster, 0, lastTid);

      assertThat(client.containsTid(firstTid)).isTrue();
      assertThat(client.containsTid(firstTid + TID_STEP)).isFalse();
      assertThat(client.findCommit(lastTid))
          .hasValueSatisfying(details -> assertThat(details.metadata()).isEqualTo(metadata));
      assertThat(client.findCommit(firstTid + TID_STEP)).isEmpty();
    }
  }

  @Test
  void containsTidWaitsForTheOnlyServerWithTheRecords() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start();
        TidemarkClient client = connectWithLongTimeout(cluster)) {
      long unusedTid = commitAroundUnusedTid(client) + TID_STEP;
      long lastTid = client.getLastTid();
      waitForCheckpoint(cluster, 2, lastTid);
      cluster.stopServer(2);
      damageChangeLog(cluster, 0, lastTid);
      damageChangeLog(cluster, 1, lastTid);

      CompletableFuture<Boolean> isContained =
          CompletableFuture.supplyAsync(
              () -> client.containsTid(unusedTid), Thread::startVirtualThread);
      restartPeerAfterFailedRequest(cluster, isContained);

      assertThat(isContained.join()).isFalse();
    }
  }

  /**
   * Each read equals its result on the intact cluster, and throws once no server has the records.
   */
  @Test
  void historyReadsNeverTakeDamageForExpiry() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start();
        TidemarkClient client = connectWithLongTimeout(cluster)) {
      byte[] key = {1};
      MapHandle map = client.run(writer -> writer.createMap(4096));
      List<Long> tids = new ArrayList<>();
      for (int count = 0; count < 3; count++) {
        Transaction writer = client.begin().setLabel("edit").store(0, new byte[count]);
        writer.openMap(map, NodeCache.NONE).put(TreeEntry.ofCounter(key, count));
        tids.add(writer.commit());
      }
      CommitHistory history = client.getHistory();
      CommitFilter filter = CommitFilter.ALL.withLabel("edit");
      Instant time = client.findCommit(tids.get(1)).orElseThrow().time();
      Map<String, Supplier<Object>> reads =
          Map.of(
              "listCommits",
              () ->
                  history
                      .listCommits(0, tids.getLast(), filter)
                      .map(CommitSummary::getTid)
                      .toList(),
              "listLatestCommits",
              () -> history.listLatestCommits(filter).map(CommitSummary::getTid).toList(),
              "listRevisions of a key",
              () -> history.listRevisions(map, key).count(),
              "findTidAt",
              () -> history.findTidAt(time),
              "changesSince",
              () -> client.changesSince(tids.getFirst()).map(Change::tid).toList(),
              "undoCommits",
              () -> {
                try (Transaction undo = client.begin()) {
                  return undo.undoCommits(tids.getLast());
                }
              });
      Map<String, Object> expectedResults = new HashMap<>();
      reads.forEach((name, read) -> expectedResults.put(name, read.get()));

      for (int serverIndex : cluster.getServerIndexes()) {
        reads.forEach(
            (name, read) -> assertThat(read.get()).as(name).isEqualTo(expectedResults.get(name)));
        assertThat(runChanges(ExitCode.SUCCESS, cluster)).contains("TID " + tids.getFirst());
        damageChangeLog(cluster, serverIndex, tids.getLast());
      }

      reads.forEach(
          (name, read) ->
              assertThatThrownBy(read::get, name).isInstanceOf(TidemarkException.class));
      assertThat(runChanges(ExitCode.USAGE, cluster)).doesNotContain("OIDs");
    }
  }

  private static String runChanges(ExitCode expected, LocalCluster cluster) {
    return TestCluster.runCommand(
        new ChangesCommand(), expected, "--servers=" + cluster.getServers());
  }

  private static TidemarkClient connectWithLongTimeout(LocalCluster cluster) {
    return TidemarkClient.builder()
        .servers(cluster.getClientAddress(0))
        .inMemoryCache()
        .cacheSizeBytes(8 << 20)
        .unavailableTimeout(Duration.ofMinutes(2))
        .connect();
  }

  /** Returns the TID of a commit whose successor is more than {@link #TID_STEP} above it. */
  private static long commitAroundUnusedTid(TidemarkClient client) {
    long firstTid = client.begin().create(client.allocateOids(1), new byte[1]).commit();
    long lastTid = client.begin().create(client.allocateOids(1), new byte[1]).commit();
    // TIDs are consecutive while they are ahead of the clock.
    while (client.containsTid(firstTid + TID_STEP)) {
      firstTid = lastTid;
      lastTid = client.begin().create(client.allocateOids(1), new byte[1]).commit();
    }
    return firstTid;
  }

  /** Restarts server 2 once server 0 has failed to read from it, or {@code result} is done. */
  private static void restartPeerAfterFailedRequest(
      LocalCluster cluster, CompletableFuture<?> result) {
    TestCluster.waitUntil(
        "the request to the stopped server has failed",
        () ->
            result.isDone()
                || TestCluster.readLog(cluster, 0).contains("Server 2 cannot supply the changes"));
    TestCluster.restartServer(cluster, 2);
  }

  private static StateDirectory waitForCheckpoint(LocalCluster cluster, int serverIndex, long tid) {
    StateDirectory state =
        new StateDirectory(cluster.getDataDirectory(serverIndex).resolve("state"));
    TestCluster.waitUntil(
        "a checkpoint covers the commit",
        () -> state.readCheckpoint(new UUID(0, 0)).getLastTid() >= tid);
    return state;
  }

  /** Overwrites a server's change files once its checkpoint covers {@code tid}. */
  private static void damageChangeLog(LocalCluster cluster, int serverIndex, long tid)
      throws IOException {
    StateDirectory state = waitForCheckpoint(cluster, serverIndex, tid);
    for (String name : StoreFiles.listNames(Disk.SYSTEM, state.getChangesDirectory(), ".changes")) {
      Files.write(state.getChangesDirectory().resolve(name), new byte[100]);
    }
  }
}
