# Bug 80: the documents contradicted each other

**Found by** an independent model-written list of the documents' promises, which noted 19 contradictions.

Only text that misdescribed harmless behavior was changed: the disk that a server needs, the unit `M`, the number of voters, the
disconnection of a stalled client, the OID of an object that is created again after a restore, and needless conflicts in one leaf.

The others are open. Most restate another bug, whose test shows them: reads without a connection (60, 61), a standalone server's
damaged log (52), byte-level writes of indexed objects (55), abandoned TIDs (54) and wrong clocks (57). These have no test and are undecided:

- `changes.exact_retention` may be set below the 24 hours for which outcomes are promised.
- Invalidations omit the nodes of uncached maps; writers of one node or counter both succeed; standbys answer loads.
- The Javadoc and the manual name different threads for two observers.
