# Bug 54: a restored cluster issued OIDs again, and accepted abandoned TIDs

**Found by** an independent model-written test of the documented limits. Partly fixed.

| Symptom | Cause | Fix |
|---|---|---|
| A second restore issued OIDs that the first had allocated seconds earlier | The first OID depended only on the backup and its age | The backup counts its restores, and each skips 2^30 more OIDs: twice the burst that a primary permits |
| `beginAtLeast` accepted 59 of 17,449 TIDs of an ancestor that still committed | Both clusters took TIDs from the same microsecond clock | Each cluster's TIDs have one even residue modulo 8, which follows from its first TID |
| Such a TID was accepted once it was older than the change log | Nothing else identified it | The checkpoint records the last TID without the residue; later ones are checked by it |
| A restore issued OIDs that were claimed after the backup | The margin is finite | None |

The count wraps at 64. Adding up all earlier restores would let a nightly drill exhaust the OIDs.

**Cost.** Above 125,000 commits a second, TIDs run ahead of the clock. A restore writes an empty file into the backup,
and skips up to 2^36 more OIDs. The checkpoint has 8 more bytes, which 0.2 ignores.

**Tests.** `RestoreTest.secondRestoreStartsAboveTheAllocationsOfTheFirst` and `ancestorTidThatEqualsAnOwnTidIsRefused`; `SuccessorTest`.

## What remains, and why

**Claims.** A restore sees only the backup, which is the same whether or not its cluster later claimed OID x, for any x
up to three quarters of the range. To avoid every such x, it must skip all of them. A skipped OID cannot be written, so
`claimOids(x)` and a create of x would then fail on every restored, converted or recovered cluster, where they are
promised too. The alternative, to refuse claims beyond the margin, refuses an import into a database that is being backed
up. A random first OID only turns the failure into a probability, and gives up the certainty for ordinary allocation rates.
Expected failures: `RestoreTest.oidsClaimedAfterTheBackupAreNotIssued` and `twoRestoresIssueDifferentOids`.

**Restores that cannot be counted.** Two restores from read-only or separate copies have the same input apart from the
clock. Disjoint ranges of 2^30 for each second would use up all OIDs in 17 minutes.

**Residues.** There are four, so a third restore of one backup, or a great-grandparent, can share one. Each doubling of
their number halves the commit rate up to which TIDs follow the clock. Servers of 0.2 use none, and a successor does not
keep its ancestors' record of which TIDs had one.
