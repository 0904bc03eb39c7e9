# Garbage collection

## Problem

Nothing freed an object that no root reaches, and ZODB's `pack` and the deletion of blobs both need that. It must run beside 1,200 commits a
second, on 300 million objects that are not in memory.

A model of 5 objects gave the rules, by dropping one at a time:

| Dropped rule | Shortest failure | States |
|---|---|---|
| Garbage is retired in one commit | X → Y are unmarked; a client links X; the collector deletes Y | 1,223 |
| The retired set is replicated | X is retired; failover; a client links X; X is deleted | 10,224 |
| The retirement takes locks | A link to X is voted; X is retired; the link finishes | 18,492 |
| Later writes are roots | X is deleted after the snapshot and retired; that delete cannot be undone | 688 |
| Later targets are traced | X → Y is unlinked after the snapshot; X is marked but Y retired; no undo | 5,038 |

## Decisions

**The primary marks.** A client would download the whole database. A standby would have to send its marks, and catch up with the primary afterwards.

**A guard replaces locks and retries.** The model's retirement locks each object, and conflicts with any commit that it has not read. Ten million locks
do not fit the table, and under load such a commit could lose forever. The lock that all votes share for imports would stop every commit while one
two-phase vote is open, for up to 60 s. So the primary first installs the candidates as a guard, which sends the votes that use one into a retry. It then waits for the
votes that were already open, reads the commits once more, and retires the rest. That needs exactly one attempt. Without a run, a vote pays two comparisons.

**The retired set is ordinary objects** under reserved OIDs. As part of the replicated state it would be in every checkpoint, and would need its own field
in backups and restores. It cost one bug: `member recover` took the highest OID in the store for issued, and so left none after any collection.

**Roots come from the change log, but safety does not.** Each marked object is read as it is now, and if it has changed also at the snapshot. So today's data
stays whole even if a record lacks added references, as those of release 0.1 do. Reading every version in between was rejected: 25 hours hold about 100 million
commits. An intermediate version without a reference list therefore goes unnoticed, which can matter only to an undo.

**Corrections are labelled commits.** Release 0.1 stored no lists for ZODB, and imports of 0.2 and 0.3 could store empty ones that claim to be complete. Replacing a list in
place would break the rule that a version never changes, on which caches and audits rest. An ordinary rewrite would make every object a root, and leave the wrong list at the
snapshot. Recognizing a correction by equal data fails, because a ZODB record gains a header to keep its serial. So a label says that the new version stands for the old one.
The wrong lists are all on imported records, which a server recognizes by their first four bytes. For typed objects and nodes of 0.1, the bytes themselves prove an empty list.

**A run lives on its client's requests.** An interrupted command must not delete an hour later, and must not lose an hour of marking. So the marking pauses after 3 s without a request.
Marks are not stored: after a failover they are recomputed.

**`allowDanglingReferences` had a hole.** ZODB sets it after it has seen every target exist. If a sweep ended between that check and the vote, the link was saved. A target that was deleted
after the snapshot now conflicts, with the flag too.

## Marking speed

Two bitmaps with pages of 131,072 OIDs hold the marked and the pending objects. A step takes up to 65,536 pending objects at `-Xmx1g`, sorts them by address,
and reads neighbours together. Up to 64 bypass the bitmap, so a linked list does not search it for each element.

500,000 live objects of 2 KB, alternating with as many dead ones in 2.1 GB, on 4 cores of a busy host. The client polls every 250 ms. `cat` read the cold files in 1.8 s.

| Reads | Cold, s | In memory, s |
|---|---|---|
| One load for each object | 22.1 | 1.3 |
| Sorted and merged | 3.1, 2.8, 2.8 | 1.0, 0.8, 1.0 |
| **Also `POSIX_FADV_WILLNEED` for the next 64 reads** | 1.3, 1.3, 1.3 | 0.8, 0.8, 0.8 |

One thread was enough, so the marker has no locks. Not measured: a cold graph whose OIDs are unrelated to its addresses, and a long cold list, which takes one read for each element.

## On running servers

An independent model-written check replayed typed objects, maps, sets, counters, indexes, blobs and undos on a model without a collector, and compared everything that the roots reach.
Beside kills and pauses in sweeps, partitions, store copies, power losses, a restore, an import and a recovery, it found no reachable object deleted.
A blob of 16 GiB kept its chunks through a collection in the middle of its upload, with a client heap of 256 MiB.

A retired set that no server can read is dropped. On a standalone server, that let a commit link an object whose target the sweep had deleted.
Marking again under the guard would close this, but would stop every commit for the whole marking.

## The simulation

The oracle computes the garbage from all versions, and demands exactly that set. 500 seeds had 2,691 retirements, 22 of them with an election before the end of the sweep, and no violation.
Each of these edits of the product was found:

| Removed | Violations | In seeds |
|---|---|---|
| The wait for open votes | 10 | 84 |
| The guard of the candidates | 10 | 89 |
| The guard of the retired set | 11 | 79 |
| Reading the version at the snapshot | 11 | 61 |
| Added references as roots | 5 | 200 |

The first workload ended by loading all OIDs in one request, which the smallest simulated servers answered by closing the connection, forever. It now reads 40, and the stores are compared directly.
