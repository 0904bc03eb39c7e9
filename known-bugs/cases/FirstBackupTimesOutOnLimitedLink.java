// Promise (own servers), backup.md: "The run fails only if every server does".
// Trigger: the 12 connections of a copy share 40 Mbit/s, and the database has 400 MB. No fault.
// Expected: the backup completes, in about 80 s.
// Got: exit code 3, "no reply within 10000 ms", although bytes keep arriving.
// CONTROL=1 gives the link 400 Mbit/s.
import static support.Reproduction.*;

import dev.tidemark.client.*;
import support.*;

void main() {
  runCase(
      () -> {
        Cluster cluster = Cluster.startCluster(1);
        try (TidemarkClient client = cluster.connectClient()) {
          for (int commitIndex = 0; commitIndex < 490; commitIndex++) {
            try (Transaction transaction = client.begin()) {
              IntStream.range(0, 100).forEach(_ -> transaction.create(createRandomBytes(8192)));
              transaction.commit();
            }
          }
        }
        int port = Integer.parseInt(System.getenv("FREE_PORT")) + 15;
        var _ = new LimitedLink(port, cluster.getAddresses(), IS_CONTROL ? 4_200_000 : 420_000);
        CommandResult result =
            runTidemark(
                "backup",
                "--servers",
                "127.0.0.1:" + port,
                "--output",
                SCRATCH_DIRECTORY.resolve("backup"));
        reportVerdict(result.isSuccess(), "exit code 0", result);
      });
}
