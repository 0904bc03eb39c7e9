package dev.tidemark.benchmark.torture;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.Retries;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.benchmark.workload.Payloads;
import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Rolls back the disk of a sole server, which loses saved commits by definition, and checks that
 * the clients notice: a running one must fail, and a restarted one must refuse to start.
 */
final class RollbackCheck {
  private static final long LOST_WRITE_ID = 1;

  private RollbackCheck() {}

  /** Returns a description of each client that missed the rollback. */
  static List<String> run(ProxiedCluster cluster, Driver driver, Dataset dataset)
      throws IOException {
    long oid = dataset.getHotNodeOid();
    LocalCluster servers = cluster.getServers();
    List<String> problems = new ArrayList<>();
    cluster.saveDisk(0);
    try (DriverClient running = connectClient(driver, "running")) {
      long survivingWriteId = readWriteId(running, oid);
      overwrite(running, oid);
      try (DriverClient restarted = connectClient(driver, "restarted")) {
        readWriteId(restarted, oid);
      }
      servers.killServer(0);
      cluster.restoreDisk(0);
      // Only after a reboot does the server start on this disk.
      cluster.deleteMarker(0);
      servers.start();
      // The new history passes the lost TID, so comparing TIDs alone cannot reveal the rollback.
      try (DriverClient fresh = connectClient(driver, "fresh")) {
        overwrite(fresh, oid + 1);
        if (readWriteId(fresh, oid) != survivingWriteId) {
          problems.add("a new client read a version that was rolled back");
        }
      }
      try {
        readWriteId(running, oid);
        problems.add("a running client kept reading after its saved commit was rolled back");
      } catch (DriverClient.DivergedException _) {
        // As promised.
      }
      try (DriverClient _ = connectClient(driver, "restarted")) {
        problems.add("a client restarted although its cache has a commit that was rolled back");
      } catch (HistoryDivergedException _) {
        // As promised.
      }
    }
    return problems;
  }

  private static DriverClient connectClient(Driver driver, String name) {
    return Retries.repeatWhileUnavailable(() -> driver.connect(name, Fleet.MIN_CACHE_BYTES));
  }

  private static void overwrite(DriverClient client, long oid) {
    byte[] payload = Payloads.create(oid, LOST_WRITE_ID, Payloads.MIN_BYTES, new Random());
    Retries.repeatWhileUnavailable(
        () -> client.write(transaction -> transaction.update(oid, payload)));
  }

  private static long readWriteId(DriverClient client, long oid) {
    return Retries.repeatWhileUnavailable(
        () -> {
          AtomicLong writeId = new AtomicLong();
          client.readLatest(
              snapshot ->
                  writeId.set(snapshot.read(oid, payload -> Payloads.verify(payload, oid))));
          return writeId.get();
        });
  }
}
