# Bug 46: `init` overwrote a data directory's identity

- **Found by:** an independent model-written test of the operator's commands.
- **Symptom:** After a second `init --set data_directory=VOLUME`, no configuration started on the volume.
- **Cause:** `ClusterDirectory.initialize` checked only the cluster directory.
- **Fix:** Before it writes, it refuses a data directory that is not empty or that two members share. That covers `restore`, `convert` and `recover`.
- **Cost:** A command that was interrupted after it wrote to such a volume needs the volume emptied before it is repeated.
- **Test:** `InterruptedRecoveryTest.initRefusesAUsedOrSharedDataDirectory`.
