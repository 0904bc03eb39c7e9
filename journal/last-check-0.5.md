# The last check of release 0.5

Models that had not written the code ran these checks. The host was shared, with a load average of 60 to 300, so they say nothing about latency.

## Recorded histories at 748a06a2

Clients recorded every request and answer under kills, pauses, partitions and real losses of unsynced writes. No run had a violation, and `verify` passed after each.
The checker detected all 27 falsified records. One further run with TLS failed in its harness, which copied a cache directory that did not exist yet.

| Servers | Runs | Transactions | Commits | Faults | Power losses |
|---|---|---|---|---|---|
| 1, overloaded | 2 | 19,246 | 7,548 | 52 | 19 |
| 3, overloaded | 2 | 42,080 | 13,447 | 45 | 11 |
| 4, overloaded | 2 | 36,289 | 11,817 | 46 | 9 |
| 5, overloaded in two runs | 3 | 38,088 | 12,817 | 82 | 12 |
| A rolling upgrade from 0.4 to level 4, on 3, 4 and 5 voters | 3 | 55,909 | 16,955 | 87 | 3 |
| 3, with TLS | 1 | 18,491 | 6,534 | 20 | 3 |

Up to 11 concurrent commands on huge and scattered objects ended no server with a heap of 256 MiB, in eight runs. One `changes` and one `usage` timed out.

Three fixes came later, and have had no independent test: [1452](bugs/bug-1452-transfers-that-take-turns.md), [1510](bugs/bug-1510-own-commit-hides-client-time.md) and
[1511](bugs/bug-1511-restore-ignores-longer-history.md).

## The cases of earlier bugs

Of 451 cases on real processes, 436 passed at their first run: those in Java and shell at 748a06a2, and those with Python at a4b13afd.

| Cases | Why they failed |
|---|---|
| 716, 893 | The bugs are open |
| A machine's pause, a changed time zone, an object held while disconnected | They show [limits of the failure model](../docs/consistency.md#failure-model). The first fails in its set-up |
| 788 | It asserts a sentence of the manual that was corrected |
| 41, 790 | The fixes prevent their set-up: a competitor's vote is not granted, and the load runs on the caller's thread |
| Damage to a followed backup; a read after a suspend | Their set-up fails. Adapted copies passed on an earlier commit |
| A batch job beside cached reads; refused reservations | They missed their limits of time and goodput on saturated cores. Both passed in a second run |
| A second handover; an import across a restore; 886 | One had no output, one timed out and one ended without a verdict. No cause was found. Each passed in a second run |

## Two cores

`bin/tidemark demo` passed on a fresh clone. `bin/test` takes about 90 minutes there, and was run in parts, at two commits. Every Java module passed.
The Python tests failed twice, and each run had eight workers on the two cores, because pytest's `auto` ignores the CPU affinity:

- One test assumed that a killed agent's cache had not stored its last position. It now deletes that cache.
- Two tests exceeded the agent's limits of 15 and 20 s. `run-checks` now starts one worker for each usable core, and their files pass.

## Leads that nobody has tried

- `usage` on thousands of compressible objects of 2 MiB may time out, and the replies of `changes` and `usage` can exceed their reservation of 8 MiB.
- A repair of huge objects beside `verify` and `gc`; a pack during an unfinished split copy; a second loss of a vote during its repetition.
- `connect()` on a hung cache disk; the loss of a disk during `member recover`.
- A server of `TortureCommandTest` once exited after its restart, at a load average of 145. Its log was deleted; other tests on that host used ports of the same range.
