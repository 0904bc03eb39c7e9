# Deltas in the replicated log

## Problem

At 4x on three servers, `vandel` wrote 21 KB a transaction, and 10.9 of them were the log, although nine updates in ten change a twentieth of their object. The least is 3.6.
On separate machines, replication also [filled the primary's link](time-table.md). Deltas in the log had been rejected three times ([candidates](candidates.md#deltas-in-votes-and-in-the-log),
[short paths](short-paths.md#deltas-in-the-log-not-built), [patches](patches.md#plain-objects)), each time because apply would have to read the base.

The constraint: **the primary must not be able to log an entry that a server cannot apply.** Bugs 412, 762 and 841 were such entries.

## Options

| Option | Verdict |
|---|---|
| Apply rebuilds the whole version, and repairs a damaged base from a peer | Rejected by calculation. Apply waits up to 10 s for each damaged object, and still needs a result if no peer has it. After a reboot, a replay or a catch-up reads a cold base for each write: 36,000 random reads for each second of 4x. It adds 6 µs a write to each apply thread, before the store encodes its own delta |
| A delta against the primary's last *whole* record, which is the store's own format | **Unsafe.** Another server may have merged that chain and reclaimed the record. Only the current version exists on every server |
| Apply composes the logged delta with the stored one, so that a load stays at two reads | Not built. It reads the previous delta, which is cold after a reboot, and it cannot check its result without the base. Cumulative deltas also write more: about 610 bytes an update against 520 at a depth of three, by calculation |
| The client sends the delta | Not built. It changes the protocol, and the primary would have to read the base before it may validate. It would save the forwarded votes too, 2.2 KB a transaction |
| The store refers to the log's bytes | Rejected. It saves the store's copy, not the link's, and compaction would then decide when the log is purged |
| A better compressor | Rejected. The workload's bytes are half random, and LZ4 already reaches 58% |
| **A delta against the previous version, which apply appends without a read** | Chosen. One server encodes, where each of three did |

## Design

1. `WriteDeltas` encodes before the vote has its locks: up to four deltas on the event loop that decodes it, and more on a load thread. It takes only a base that is in memory, and skips a [large vote with a reservation](plain-retries.md#shortening-the-hold). `DeltaCodec.encodeDelta` decodes
   each result and compares it with the client's bytes.
2. When the vote is proposed, it holds its locks. A delta is used only if its base's TID is still the object's current one; otherwise the whole version is logged.
3. The log holds it as a write whose envelope has the kind `PATCH`, as it holds map operations. So the entry's layout, staging and the log's files are unchanged.
4. `LoggedDeltas` appends it as the store's existing delta record, whose skip address may now name another delta. It ends a long chain with a whole record if the chain is in memory.

## Why it is safe

| Case | Result |
|---|---|
| The base is in flight | A writer holds its lock until it is applied, so step 2 sees only applied versions, and none follows before this commit. Conflict detection rests on the same rule |
| The base or the delta is dropped at a change of primary | An entry is applied only in its primary's term and sequence, and a new primary validates only after its epoch is applied. A fenced commit changes nothing |
| Servers merge, compact and trim at different times | The base is the current version, which none of them removes. Its uncompressed bytes are the same everywhere, and the delta is between those |
| Replay over a checkpoint; a store copy | A store that has the commit skips it. Otherwise the store ends at the previous commit, which `StateMachine` checks |
| The base is damaged on one server | Apply does not read it. The new version loads as damaged there, and a peer repairs it. This is the state of a stored delta whose base is damaged later |
| A chain of 64 that is damaged; a base with another TID or kind, or none | Apply stores a record that fails its checksum, as a store copy does for an unreadable version, and continues. So a chain and the work on it are bounded |
| The base has other bytes, which no known fault causes | The result includes the client's checksum, which each load verifies. It loads as damaged, and is never served |
| The base is damaged on every server | The primary cannot read it, and logs the whole version. If the damage comes after that read, or only the primary's page cache was intact, the object is lost, and no server stops. **This is the cost:** the log no longer holds a further copy, and a delta heals no damaged copy |
| A standalone server | One damaged base would lose a commit that its log used to hold. It logs whole versions |
| Apply's memory | One object of at most 64 KiB and 64 records of at most 8 KiB, whatever the entry and the state |
| A rolling upgrade | Only at level 4, which the primary has applied before it encodes. Release 0.4 stops at the entry that raises the level, and refuses such directories and backups |
| A client sends such an envelope | Refused by the existing check that a write is an object or a map write |

Of the readers of entries, `StateMachine` serves the primary, standbys, read replicas, replay, `member recover` and `member convert`. `EntryPrefetcher`, `ApplyGate`, `HistoryEnd` and `ReplayGuard` use only map writes,
types, TIDs and sizes. The change log and the invalidations hold OIDs. Backups, exports, store copies, repairs, `verify`, pushes and loads read the store, which returns whole versions.
The servers' own objects, such as the access policy, stay whole, since apply loads them.

**Found in the review:** an overwrite used to replace a damaged base. With deltas, an object that a server never loads stays damaged there, its chain cannot be merged, and all later segments of patches are kept
until the scrubber's next pass, up to a week later. So a failed merge now reports the object, and `ChainRepairer` repairs it at once. That also covers the store's own deltas and the patches of nodes.

## A base that is damaged on every server

Release 0.4 kept a confirmed write in three cases that deltas can lose. In each, every server's copy of the base is damaged or gone.

| Case | Now |
|---|---|
| The damage precedes the commit | The primary cannot read the base, and logs the whole version. A two-phase vote or a wait for locks used to keep its deltas without a limit; they now expire a second after that read |
| The standbys' bases are damaged, and the primary is lost before they are repaired | A standby finds the damage at a load, at the merge within ten minutes, and now also when the chain exceeds its limit, which took 64 deltas. A repair that further deltas overtake now applies them to the peer's version, where it used to fail for as long as the object was written. And `storage.scrub_rate=0B` no longer stops these repairs |
| The damage follows the commit, and precedes every server's merge | Remains |

**No design with deltas closes the last case.** At the acknowledgment only the log is durable, and a delta has under a third of the version's bytes. If all servers then crash, the rest exists only in the base.
So closing it means logging whole versions.

**It does not lower the number of faults that the cluster tolerates.** A version is lost only if each server has lost one record of its chain: one fault for each server. As many faults lose it in 0.4, where each
server has one whole record, or a local delta on a base, and the log repairs nothing after a checkpoint. What has grown is the number of records that such a fault can hit, from one or two to at most 13 in memory or 65
on the disk, and only until the merge. Checking each base at apply would shorten the second case, but that read, 5 to 20 µs a write on the apply thread, is what this design exists to avoid.

## Measurements

Three servers and 60 clients on five CPUs of a busy host: `vandel` with 150,000 objects at 0.4x, and `publishing` with 10,000 articles at 0.5x. Old (ecb90e44) and new (bd9f2bba) took turns, twice each, and every answer was checked.
Bytes are KB a transaction, from each thread's `write_bytes` and each socket's `bytes_sent`, without the zeros that fill new log files. The host's load moved CPU times by a quarter, so only their ratio to the clients' means anything.

| | `vandel`, old | New | `publishing`, old | New |
|---|---|---|---|---|
| Log | 12.6, 12.7 | 5.8, 6.1 | 4.0, 4.2 | 3.3, 3.5 |
| Whole records; deltas and patches | 7.2; 0.4 | 2.8; 1.0 | 2.0, 2.3; 0.15 | 1.6; 0.11 |
| All disk writes | 21.1, 21.1 | 10.6, 10.9 | 6.4, 6.8 | 5.2, 5.4 |
| Sent between servers, with the forwarded votes | 10.0, 9.8 | 4.3, 4.8 | 2.2, 2.3 | 1.2, 1.2 |
| Sent to clients | 23.9, 24.1 | 25.0, 25.5 | 5.5, 5.4 | 5.4, 5.4 |
| Servers' CPU time, µs | 538, 435 | 556, 563 | 466, 476 | 608, 522 |
| Clients' CPU time, µs | 406, 347 | 428, 412 | 290, 307 | 374, 338 |

At these rates nearly every commit has a log write of its own, which is padded to 4 KiB: about 2 KB a transaction by calculation, against 0.35 at 4x. `publishing` edits an article within ten minutes of its creation here; a long-running site does so less often.

| Deltas in a chain, one run each | Whole records and deltas, KB |
|---|---|
| 3 | 4.2 |
| **4 to 12, by the base's size** | 3.7 |
| 8 to 16 | 3.4 |

On 32 quiet cores, with 2 million objects, one run each of c92ded15 and 88b9fa4c, which also has the paced merges. Cells are p50/p99 in ms:

| | KB | Render | Edit | Re-index | CPU time of clients and servers, µs |
|---|---|---|---|---|---|
| 4x, old | 19.4 | 0.37/2.7 | 2.9/17 | 21/78 | 551 + 472 |
| New | 8.1 | 0.40/3.7 | 2.9/8.9 | 30/79 | 603 + 491 |
| 5x, old | 20.8 | 0.38/4.4 | 4.4/76 | 27/643 | 557 + 408 |
| New | 8.0 | 0.52/8.1 | 4.4/16 | 42/135 | 581 + 444 |
| 6x, old | 21.2 | 0.56/9.2 | 8.0/62 | 47/1,363 | 540 + 357 |
| New | 7.8 | 1.17/40 | 13/70 | 169/3,144 | 536 + 385 |

**A wrong guess:** we expected less CPU time, since one server encodes instead of three. But the stores had encoded only a tenth of the writes. Now most loads read a chain and send an uncompressed version, and the
first version encoded every small vote on the primary's event loops, of which three servers on one host have two or three each. The disk's slow periods left the edits, and the renders became slower.

The deltas alone (ecb90e44 against bd9f2bba, one pair) are both the gain and that regression. At 5x: 20.1 and 8.2 KB; render p99 3.7 and 7.2 ms; edit p99 55 and 22; re-index p50 25 and 39; round trips 2.76 and 2.93.

| Tried against the regression | Result | Kept |
|---|---|---|
| Votes with over four deltas are encoded on a load thread; a load copies its bytes once, not once for each delta | One run on 32 cores at 5x, on a host that was probably slower: render p99 11.8 ms, re-index p50 42, 7.1 KB. **No gain is shown** | Yes: a vote could occupy an event loop for about a millisecond |
| A re-index is encoded by several threads | In the same run; its p50 did not fall | No |
| Chains of 2 to 6; compressed replies | Those runs had 4 cores of steal time, and say nothing | No |
| The ranking of popular objects counts a delta's compressed size. It had counted the expanded one, so fewer objects fitted a selection, and those above 32 KiB were no longer pushed | On five CPUs, round trips were 2.76 without deltas, and 2.77 both before and after this change, so that setup does not show the effect. Not run on 32 cores | Yes, as a correction |

## What stands in the way

- **The render p99 at 5x is above its limit, and the cause is not attributed.** Clients receive more bytes, since a chain loads uncompressed (15.7 and 19.7 KB a transaction with caches of 16 MiB), and their CPU time rose more than the servers'.
  Merging the chains that are read and more event loops [did not remove it](speed-0.5.md#the-slower-renders).
- Objects above 64 KiB are logged and stored whole: about 1.3 KB a transaction, by calculation.
- Votes reach the primary whole.
- With data far larger than memory, few bases are under ten minutes old, so little is saved. That was not measured.

## Checks

| Check | Result |
|---|---|
| `LoggedDeltasTest`, `LoggedDeltaTest`, `ChainRepairerTest`, `DamagedBaseTest` | They fail for eight planted bugs: no check of the base's TID at the proposal, of the level, of the cluster's kind, of the base's age or of the result's checksum, and three omitted steps of the repair |
| The store's random tests of merges, compaction, crashes and copies | Three commits in four now have logged deltas |
| Simulation: 30% of the runs have objects whose versions share 300 to 900 bytes, and failing disks damage their bases | 16,550 seeds with 188,000 applied deltas gave no loss, wrong answer or stopped server. Five made no progress. In four, the simulator kept a slow link's rate for its backlog after the fault, which is fixed. In one, such objects exceeded a pool of 4 KiB for all connections, which remains |
| Recorded histories of server processes under kills, partitions, damaged records, lost disks and restores; one with a rolling upgrade from 0.4 under its clients | No violation that involves deltas |
| A model's independent test | [Bug 1170](bugs/bug-1170-copy-of-deltas-is-quadratic.md). The review had asked whether each reader of the skip address stays correct, but not what it costs |
