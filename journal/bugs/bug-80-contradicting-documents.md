# Bug 80: the documents contradicted each other

**Found by** an independent model-written list of the documents' promises, which noted 19 contradictions.

**Fixed in the code,** as other bugs: a standalone server's damaged log (52), byte-level writes of indexed objects (55), abandoned
TIDs (54) and wrong clocks (57). The README lists what remains of these, and of reads without a connection (60, 61).

**Fixed in the text,** where it misdescribed behavior that loses nothing:

- The disk that a server needs, the unit `M`, the number of voters, the disconnection of a stalled client, the OID of an object that is
  created again after a restore, needless conflicts in one leaf, and the files that a server writes again.
- P5 and the README now say what P6 said already: behind a silent partition, a client is disconnected when its lease ends.
- The README says that additions to a counter merge, as M1 did.
- The table of failures excepts damage to every copy, as its rows did.
- P7's 24 hours are those of the default `changes.exact_retention`. A minimum of 24 hours was rejected: it would stop servers whose
  configuration sets less, to save disk, and an expired outcome is reported as unknown, never wrongly.
- The Javadoc names the threads of `observeCommitIds` and `watermarkObserver` as the code has them.

**Unchanged.** Three differences from the original requirements are documented designs that no other page contradicts: invalidations
omit the nodes of uncached maps, which no client caches; ZODB merges through `_p_resolveConflict`; standbys answer loads.

**Test.** None: no behavior changed here.
