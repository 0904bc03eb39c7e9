# Bug 410: a database of the example publisher of 0.3 could not be upgraded

**Found by** an independent model-written test of the upgrade.

**Symptom.** After the upgrade, every query and write threw `IncompleteIndexException`, which asks for `rebuildIndexes`.
`tidemark index rebuild` refused, because 0.3 stored no definitions.

**Cause.** Only the application can start that rebuild, and `Publisher` keeps its collection and declarations private.
We first suspected that `bySlug` now includes the section. That is harmless: the rebuild takes the definitions from the new code.

**Fix.** `Publisher.rebuildIndexes`. `open` does not call it, or every application server would start a rebuild of hours when it starts.

**Test.** `PublisherTest.rebuildMakesOutdatedIndexesUsable`. With 6,000 articles that 0.3 had written, 1,500 renders and searches gave the same results
before and after the upgrade.
