// Promise: backup.md (Restore): an object that was created after --to "does not exist, and its OID
// cannot be used
// again".
// Trigger (own servers): an object is created after the target TID, and before the backup's end.
// After the restore, a
// client that still knows the OID stores to it.
// Expected: a refusal. Got: the commit is saved, and the OID names another object than in the old
// cluster.
// CONTROL=1 creates the object after the backup's end, where the skipped range refuses its OID.
import static support.Reproduction.*;

import dev.tidemark.client.*;
import support.*;

void main() {
  runCase(
      () -> {
        boolean isControl = "1".equals(System.getenv("CONTROL"));
        Cluster cluster = Cluster.startCluster(1);
        Path backup = SCRATCH_DIRECTORY.resolve("backup");
        long targetTid;
        try (TidemarkClient client = cluster.connectClient();
            Transaction transaction = client.begin()) {
          targetTid = transaction.store(0, new byte[1], References.of()).commit();
        }
        runTidemark("backup", "--servers", cluster.getAddresses(), "--output", backup)
            .requireSuccess();
        long laterOid = isControl ? 0 : cluster.createObject("created after the target");
        runTidemark("backup", "--servers", cluster.getAddresses(), "--output", backup)
            .requireSuccess();
        long oid = isControl ? cluster.createObject("created after the backup") : laterOid;
        cluster.stopServers(0);

        Cluster restored =
            Cluster.restoreCluster(backup, 1, "--to", Long.toString(targetTid)).startAllServers();

        String expected = "a refusal of the write of OID " + oid;
        try (TidemarkClient client = restored.connectClient();
            Transaction transaction = client.begin()) {
          requireCondition(!transaction.exists(oid), "OID " + oid + " exists after the restore");
          reportVerdict(
              false,
              expected,
              "a saved commit, TID "
                  + transaction.store(oid, new byte[3], References.of()).commit());
        } catch (RefusedException refusal) {
          reportVerdict(true, expected, refusal);
        }
      });
}
