# Bug 612: `backup --follow` exited if every server failed during its first update

**Cause.** The first update, which may copy a base for hours, ran outside the loop that waits for the cluster.

**Fix.** It runs in that loop. Each attempt at a base costs the server a checkpoint, so the pause between attempts doubles from 1 s to 30 s. A cluster that is unreachable at the
start still gives exit code 3, which shows a mistyped address.

**Test.** `BackupLifecycleTest.followingBackupOutlastsAFailureOfTheOnlyServerDuringItsFirstBase`.
