# Bug 671: `verify` read most ranges twice beside a load

- **Found by** reading the code for why `verify` beside `vandel` ran at 18 MiB/s, which is below the throttle's lowest rate.
- **Cause.** One member plans ranges of 4 MiB, and each member then cut a range at 4 MiB by its own index. Members decide for themselves which versions are patches,
  and a patch counts as the largest node, so under load their ranges ended at different OIDs. The command then read the range again with its entries, and the remainder once more.
- **Fix.** A member answers a range up to 64 MiB, which is also its limit of uncompressed bytes.
- **Measured.** For 280 MB on each of three servers, they verified 1,538 MB before and 847 MB after (100,000 objects beside 0.2x, one run each).
- **Test.** `VerifyRangeTest.plannedRangeIsAnsweredWholeAfterItsObjectsHaveGrown`.
