# Deterministic simulation

## Problem

The promises depend on how a client, its cache and up to three servers interleave. Tests with real
processes meet few interleavings and cannot repeat one. [docs/simulation.md](../docs/simulation.md)
describes the result.

## Choices

- **The oracle learns only the order of commits from the product**, at the first store that applies
  each. Decoding the log instead would have repeated the state machine's fencing logic. Checking after
  the run, as the benchmark does, would not stop at the step that went wrong.
- **Preemption inside tasks.** With atomic tasks, no reader could run between two steps of one
  invalidation batch, so I2 and I4 would be untestable. Calls to the store, change log and cache may
  therefore run other threads' events in a nested loop. This needs no real threads.
- **An abstract log instead of real Raft.** It is cheaper, and it takes liberties that the contract
  allows but the library rarely takes. It proves nothing about the library, and it has
  since been [replaced by the real log](simulated-replication.md).
- **Messages are not encoded**, for speed.

A run has about 8,000 events. Eight threads on a shared machine made 1,100 runs a second.

## Bugs found

Seeds refer to the code before each fix.

| Found | Bug | Fix |
|---|---|---|
| Seed 17794; 3 of 45,000 runs | A deposed primary did not know its successor's OID blocks, and refused a valid vote with the permanent `INVALID_REQUEST` | That refusal is first confirmed through the log. A vote whose snapshot is above the primary's last TID gets a transient refusal |
| Seed 234891; 4 of 250,000 runs | Two-phase votes that were queued when their clients disconnected were still granted, and each held the lock for a whole timeout. One object stayed blocked for over 40 s | A vote that waited for more than half a timeout is refused, and a live client votes again. Reservations had the same pattern |

Neither gave a wrong answer. No run has violated P1 to P7.

False alarms, all fixed in the simulation: a rolled-back server issues an OID again, which ends in a
safe conflict or error; the monitor switched histories at the pong instead of the welcome; and the
model assumed that a restored log starts at index 0.

## Removing each safeguard

Each was removed once, at about commit 38fd91f. The simulation ran seeds from 0 until the tenth
violation or the 1,000th run.

| Removed | Simulation: violations in runs, and one report | A scripted test that fails |
|---|---|---|
| I2: publish before the store has the commit | 10 in 506, P2 | None for the ordering itself |
| I3: pending loads | 10 in 48, stale read | `LoadOrderingTest.replyAfterItsInvalidationServesOnlyTheOldSnapshot` |
| I3: own writes | 10 in 317, stale read | `CommitTest.ownWriteOverwrittenBeforeItsAcknowledgmentIsCachedAsClosed` |
| I4: watermark before the ranges close | 10 in 934, stale read | `LoadOrderingTest.watermarkIsPublishedOnlyAfterEveryRangeOfTheBatchIsClosed` |
| I4: listener before the watermark | 11 in 11, P3 | The same |
| I4: the slot's sequence check | 0 in 1,000: no preemption inside the cache | `RangeTableInterleavingTest`, `CacheConcurrencyTest` |
| I5: gap check | 10 in 117, stale read | `ReconnectionTest.omittedInvalidationStopsServingAndVerifiesAgain` |
| I6: reply order, on both sides | 11 in 11, I6 | `CommitTest.acknowledgmentThatOvertakesItsInvalidationIsNotBelieved` |
| Lease check | 10 in 37, P5 | `LeaseTest.pausedClientRefusesHitsBeforeAnyTimerHasRun` |
| Lease counted from the ping | 10 in 86, P5 | `LeaseTest.bufferedPongDoesNotReviveAPausedClient` |
| Lease ends at disconnection | 10 in 31, P5 | `ReconnectionTest.disconnectedClientRefusesHitsBeginsAndCommits` |
| Barrier before a pong | 10 in 162, P6 | `ServerCoreTest.serverWithoutAQuorumRenewsNoLeaseAndSendsClientsAway` |
| Epoch check | 10 in 482, stale read | `StateMachineTest.cacheIsValidOnlyWithinItsEpoch` |
| The end of an epoch | 10 in 758, wrong verdict | The same |
| Clamp before a handshake | 3 in 4,000, I1 | `ReconnectionTest.rangeAboveTheWatermarkIsNotTrustedInTheNextServersHistory` |
| Clamp in a checkpoint | 0 in 4,000: the handshake clamps again | `CacheRangeTest.checkpointOmitsChangesThatFollowItsPosition`, `CacheModelTest` |
| Fence of a commit ID | 11 in 289, P7 | `ServerCoreTest.commitThatArrivesAfterItsFenceIsNotSaved` |
| Term check at apply | 0 in 1,000 | `ServerCoreTest.entryLoggedInALaterTermIsRejected` |
| Horizon check after a load | 10 in 670, false absence | `ServerCoreTest.pinnedSnapshotOutlivesTheRetentionAndAnUnpinnedOneDoesNot` |
| Applying a summary | 9 in 1,000, stale read | `ReconnectionTest.summaryClosesChangedEntriesAboveTheOldWatermarkAndKeepsTheRest` |

At first the simulation missed the removal of both clamps in 1,000 runs. A stale read needs a range
that ends beyond the watermark, a rollback to exactly that gap and a reuse of its TIDs. The monitor
now checks the cache itself at every handshake, and a rollback may turn the clock back.

## Longest run

At commit 39d19d0, seeds 0 to 276,243 passed in 370 s on ten threads of a shared machine: 113
million checked reads, 8.7 million saved commits, 168,000 replies that crossed an invalidation and
445,000 outcome queries.

## Review of the oracle's repair

Commit 7609de1 was reviewed by a model that had not written it. Verdict: **as strict as what it replaced.**

- It expands only what servers store, in two places. The expected bytes are still the application's own, and
  `checkRead`, which judges clients, is unchanged.
- The oracle now calls the product's `Compression.expand`. That hides only an error that compression and expansion
  cancel, which no application could see either. A damaged envelope is returned unexpanded, and so differs.
- Two faults were planted. A compressor that changes one bit was reported as P1, and a client that returns the
  compressed envelope as P2, each within the first 20 seeds.

## A rollback that no disk can have

At d914049, seed 3290896 reported P2: a single server answered "absent" for a version that it had reclaimed. The
simulation had copied its disk 11 ms after a restart, before any replay, and later rolled back to that copy by
cutting the log at the state of that moment. The state's horizon was 1003405746, while the store was reclaimed to
1004135447, by an entry that the cut removed. A sole voter applies only entries that are on its disk, so a real copy
holds that entry, and the server replays it before it serves.

The simulation now skips such copies; no check changed, and a model that had not written the change reviewed it.
The same million seeds then passed, with 136 fewer of 33 million commits. The case does show what the horizon rests
on: the store may reclaim ahead of the checkpoint, so a log that loses applied entries, as a damaged last record or
a forced recovery can, may also lose the horizon that they set.

## Epochs within a term

The primary starts an epoch after each membership change, and the simulated membership was fixed. The fault
`CHANGE_MEMBERSHIP` now logs a membership entry that keeps the voters; no check changed. Seeds 0 to 499,999 passed, with
1.26 million such epochs, counted on each server that applied one.

One fault was planted: the primary starts the epoch while a large commit is half logged. It was reported in 3 of
30,000 seeds, first at seed 18103, so the 1,000 seeds of the build do not guard that condition.
