# Bug 1272: a damaged object that was written continuously was never repaired

- **Found by:** a model's reading of `ChainRepairer`.
- **Cause:** A delta that arrived during the repair built on the damaged version, so the peer's copy was of a superseded one. The next attempt, a minute later, met the same. And the repairs ran on the scrubber's
  thread, which `storage.scrub_rate=0B` did not start.
- **Fix:** The store applies its later deltas to the peer's version, under the write lock, and stores the result whole. The thread always runs. A chain that is unreadable at its limit is merged, which reports it.
- **Cost:** A repair holds the store's write lock while it applies the later deltas, and the scrubber's thread always exists. Not timed.
- **Tests:** `ChainRepairerTest.repairsAnObjectWhoseDeltasOvertakeEveryRequest`, `LoggedDeltasTest.aDamagedChainIsReportedOnceItIsLongerThanItsLimit` and `DamagedBaseTest`, which now also runs without scrubbing.
