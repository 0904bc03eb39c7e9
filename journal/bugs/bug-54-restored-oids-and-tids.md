# Bug 54: a restored cluster issued OIDs again, and accepted abandoned TIDs

**Found by** an independent model-written test of the documented limits. Fixed up to the limit for independent restores; [the margin's entry](../oid-margin.md) has the last step.

| Symptom | Cause | Fix |
|---|---|---|
| A second restore issued OIDs that the first had allocated seconds earlier | The first OID depended only on the backup and its age | The backup counts its restores, and each skips 2^30 more OIDs: twice the burst that a primary permits |
| `beginAtLeast` accepted 59 of 17,449 TIDs of an ancestor that still committed | Both clusters took TIDs from the same microsecond clock | Each cluster's TIDs have one even residue modulo 8, which follows from its first TID |
| Such a TID was accepted once it was older than the change log | Nothing else identified it | The checkpoint records the last TID without the residue; later ones are checked by it |
| Two consecutive restores could share a residue | A refused or killed restore between them had taken an index | A restore holds its index with a file lock, and creates `restore-N` only just before it installs a file |
| A restore issued OIDs that were claimed after the backup | The margin is finite | The issuing cluster enforces it |

The count wraps at 64. Adding up all earlier restores would let a nightly drill exhaust the OIDs.

**Cost.** Above 125,000 commits a second, TIDs run ahead of the clock. A restore writes an empty file into the backup,
and skips up to 2^36 more OIDs. The checkpoint has 8 more bytes, which 0.2 ignores.

**Tests.** `RestoreTest.secondRestoreStartsAboveTheAllocationsOfTheFirst`, `ancestorTidThatEqualsAnOwnTidIsRefused` and
`refusedRestoreIsNotCounted`; `SuccessorTest`. `RestoreTest.killedRestoreIsNotCounted` fails without the lock.

## Why the restore alone cannot do it

**Claims: a failed attempt.** `DataEnd.computeFirstOid` was changed to count its margin from `Limits.MAX_CLAIMED_OID`. The test of a
claim after the backup then passed. But the restored cluster refused the next test's claim, since every claimable OID was skipped, and
the margin grew at a quarter of its documented rate. Three tests of `SuccessorTest` failed. The change was undone.

**Claims: why no restore can fix it.** Take one backup, with the next OID n, and any claimable x from n on. In history A the old cluster
stops after the backup. In history B it claims x and creates that object first. Then all its disks are lost, so `restore` has the same
input in both, and the same result. For B, that result must never issue x: not by an allocation, and not by `claimOids(x)` with a create.
That holds for every x, so in A too no claimed OID could be created, on any restored, converted or recovered cluster. But 0.2 documents
such claims beyond a margin of at most half of the OIDs. One of the two promises fails in one of the histories, also with a random margin.
Only the old cluster can tell them apart, by refusing claims beyond the margin of any backup, which 0.2 permits too.
It now does: `RestoreTest.oidsClaimedAfterTheBackupAreNotIssued` and `twoRestoresIssueDifferentOids` claim as far as it permits.

**Restores that cannot be counted.** Two restores from read-only or separate copies have the same input apart from the
clock. Disjoint ranges of 2^30 for each second would use up all OIDs in 17 minutes.

**Residues.** There are four, so a third restore of one backup, or a great-grandparent, can share one. Each doubling of
their number halves the commit rate up to which TIDs follow the clock. Servers of 0.2 use none, and a successor does not
keep its ancestors' record of which TIDs had one.
`RestoreTest.independentRestoresShareTidsButNotEpochs` shows two equal TIDs, which only their epochs tell apart.

**A format change does not help.** The argument about claims holds for any content of the backup, which is complete before the histories
differ. It holds for allocations too, since the old cluster may allocate any unissued OID. Applications keep OIDs and TIDs outside the
database as plain `long` values, so a cluster ID in a file or a message does not accompany them. It would have to be part of the number:
but all 40 bits of an OID are usable, and a TID is documented as a time in microseconds. Any number of restores can be made from copies
that know nothing of each other, so random residues would make a collision rarer, and exclude none.
