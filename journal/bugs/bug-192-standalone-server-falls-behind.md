# Bug 192: a standalone server no longer sustained the publishing workload

- **Found by** a benchmark against 0.2. The first fix of [bug 175](bug-175-commit-supersedes-damaged-node.md) caused it.
- **How it showed.** In `bench publishing --server-count 1 --scale 3 --warm-up 15 --duration 15` on an idle machine, the median edit
  took 1.9, 3.4 and 2.7 s at c6476a5f, and 7 to 16% of the transactions failed.
- **Cause.** The apply thread loaded each changed node once per checkpoint, to repair it while it was still current.
- **Fix.** The node mirror retains the same history as the store, so it can supply a superseded version, and apply reads nothing.
  With that change alone, the median edit took 3.4, 3.3 and 3.8 ms, and no transaction failed.
- **Rejected without building.** Reads on load threads at the vote would miss merges, and damage after the vote.
- **Cost.** A standalone server stores the history of its maps twice. Both copies count toward the quarter of the disk at which history shortens.
- **Tests.** `NodeMirroringStoreTest.damagedNodeStaysReadableAfterItIsSupersededUnread`, which replaces a test that expected the repair at apply,
  `mirrorSuppliesAVersionThatIsDamagedAfterItsSuccessorsCheckpoint` and `mirrorRetainsHistoryUntilTheHorizonAndTheCheckpointPassIt`.
