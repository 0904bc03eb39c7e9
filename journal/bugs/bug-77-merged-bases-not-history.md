# Bug 77: the bases of merged chains did not count as history

**Found by** an independent model-written test of storage. The store grew from 107 to 204 MiB while `status` showed 2 MiB of history, so the
limit of a quarter of the disk could not act.

**Cause.** A base becomes history when its chain ends. A commit that ended a chain counted it, and `ChainMerger` did not.

**Fix.** The merger counts it, unless the horizon has already passed the chain's end. There is no cost.

**Test.** `PatchChainTest.theBaseOfAMergedChainCountsAsHistory`.
