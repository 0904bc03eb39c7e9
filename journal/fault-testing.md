# Fault testing

The question was whether P1 to P7 hold, and how long clients wait, when real processes, disks, links
and machines fail. No run gave a wrong answer or lost a saved commit. The runs and earlier reports led
to the changes below, which concern availability and the strictness of the tests.
[figures-0.1.md](figures-0.1.md#faults) has the final figures. Everything ran on 8-core virtual
machines with about 3 ms between them.

## Runs

| Commit | Run | Checked commits | Result |
|---|---|---|---|
| 5ddd533 | `torture`, 5 minutes, seeds 101 to 120 (4 with one voter, 9 with three, 7 with five) | 864,412 | Passed |
| 5ddd533 | `simulate` | | Failed at once; [the oracle was wrong](#errors-in-the-tests) |
| 5ddd533, 0f2d7d9 | `torture catalog --clients 400`, 11 runs at 0.1x to 0.3x, seeds 1 to 10 | | Passed; a re-index took at most 3 attempts |
| 0f2d7d9 | Separate machines: power loss, partitions, clock jumps | 142,866 | Only the probe's own objects were reported |
| 6a468e5 | `simulate`, seeds 0 to 999,999 | | Passed |
| 6a468e5 | `torture --workload vandel --scale 0.4`, seeds 201 to 209, odd | 419,301 | Four passed; 203 met a port collision |
| 6a468e5 | Separate machines at 1x: failovers, a slow and a full disk | 412,586 | No violation; a slow disk stopped every server |
| 35ab9ef | 4,000 clients with 0, 1 and 2 read replicas; 400 client processes | 230,304 | No violation |
| d8d1787 | Separate machines at 0.5x: rolling restart, failovers, slow and wiped disks | 176,744 | No violation, no failed transaction |
| da124a1 | `torture`, 5 minutes, seeds 301 to 320, voters as before | 863,545 | Passed |
| da124a1 | Separate machines: power loss, partitions, clock jumps, a slow disk, a replaced machine | 149,243 | No violation |
| 5a440e9 | `simulate`, the second million; `torture` seeds 203 and 321 to 323; `torture catalog` seeds 11 and 12 | | Passed |
| d4e08c2 | `torture`, 5 minutes, seeds 401 to 420, voters as before; `simulate`, the third million | 844,172 | Passed |
| d914049 | `torture`, 5 minutes, seeds 601 to 603, 611 to 613 and so on to 653, with 1, 3 and 5 voters in turn | 550,442 | Passed |
| d914049 | `simulate`, the fourth million | 33,310,429 | Seed 3290896 failed; [the simulated disk was impossible](simulation.md#a-rollback-that-no-disk-can-have) |
| cfb1c10 | The same seeds, with that fixed | 33,310,293 | Passed |

## A slow disk on the primary stopped every server

With the primary's disk capped at 20 operations a second under 1x, commits stopped for 3.9 s and the
standbys' clients lost their leases. The primary kept its role, because it handed over only when its
disk had finished *no* write for 2.5 s. Under light load the same cap was invisible.

| Rule for handing over | Commit gap of the standbys' clients |
|---|---|
| No finished write for 2.5 s | 3.9 s, one trial |
| Also: an entry is not applied 0.8 s after its commit, and a follower has applied it | 13.7, 8.1 and 7.0 s; it never fired |
| An entry is not applied **or not durable** by then, and a follower has applied it | 0.28 s once; under 0.15 s twice |

The first guess, a blocked apply thread, was wrong for this fault. In the long outages the primary's
clients heard nothing at all, so its event loops were blocked, and with them the forwarded commits and
barriers. Few entries were proposed, so none was late. The likely cause is that a read with `RWF_NOWAIT`
starts I/O and waits for a slot in the full device queue; a fourth trial with thread dumps did not
reproduce the outage, so that is unconfirmed. The lag of the primary's own log shows a slow disk
earlier than any of these effects. Requiring a follower that has applied the entry keeps overload, which
slows all servers, from causing handovers. The rule on applying stays for a store that blocks while the
log does not.

`SlowLeaderTest` covers both rules, the choice of the successor, and the two cases without a handover. Dropping the
rule on the disk, or the condition on the follower, fails three of its five cases.

## The clients of a primary that is cut off

The others elected a successor in 0.5 s, but the old primary's clients waited 1.7 to 1.8 s, until their
server gave up on its barriers. Shortening that timeout would also evict the standbys' readers during a
slow election. A server that *was* the primary knows more: after a handover it learns of its successor
within milliseconds, so 250 ms without one mean that it is isolated. That brought its clients to 0.8 s.
An isolated standby cannot tell its state from an election, and its clients still wait 1.9 s.

## Store copies that never ended

A torture run had shown a server that copied the store four times in a row. Its logs showed two causes.
Only the source kept the log after its export, so a new primary lacked it. And after the copy the source
kept a number of *bytes*, so the next checkpoint purged the oldest entries, which the follower needed
first. Now the receiver names the index that it needs to every voter, each second, until it is current.
The first version sent that after the export existed, and failed its test, since a small log was purged
in between; it now holds the whole log before it asks for an export. Under 0.5x, a copy of 2.2 GB then
lasted through two changes of primary, took 32 s, and was verified 13 s later.

## Full disks

A voter used to report a boolean once a second. Faster reports would only shrink the window, so it now
reports bytes, and the primary subtracts twice what it has admitted and not seen applied a tick ago.
Two more ways to reach zero remained:

- Lease renewals write about 4 KiB each to the log, which could grow to its 1 GiB reserve while commits
  were refused. The reserve is now at most half of the free space.
- Another program can take everything. A reserve file helps only if it is released in time and survives
  no copy of the directory, so it is unlinked and released within 20 ms, and the store's writes wait up
  to 2 s for that.

Under 1x, another process filled the primary's disk to 100 KiB for 6 s. The server kept running, no read
waited, and commits were refused for 6.5 s. That was one trial. A write of the log or a checkpoint within
those 20 ms still stopped the server, and so did a program that took the released space too.

A shorter interval or a larger reserve would only make that rarer. Every write below the data directory now
waits and repeats on `ENOSPC`, and counts as zero free space meanwhile. A bounded wait in all writes would have
been simpler, but it still ends in a stop, and delays the errors of commands and caches that share the code. A
failed sync is never repeated. With `cat /dev/zero` in a loop for 15 s against one server under 0.5x of the
contended workload (one trial each, 8-core VM), the old server exited within seconds. The new one kept serving about
19,000 loads a second, refused commits, resumed them, and the record passed the checker.

## Damage that appears after the start

The index loads lazily, so a damaged page stopped the server seconds after every start. Verifying all
pages first would make the start grow with the database. The stopping server now leaves a report in its
state directory, and the next start treats that state like one that does not open.

## Errors in the tests

- **The simulation** compared compressed stored bytes with plain ones once clients compressed. The oracle
  now expands what servers store; what clients return must still be plain.
- **The P7 check** had been relaxed so that a restarted client dropped the outcomes that it could not
  resolve at once. Its next instance now inherits them. A run with client restarts but no killed client
  process (seed 323) then left one of 25,728 attempts without an outcome. The recorder was at fault: a client that
  closes between a transaction's body and its commit throws `IllegalStateException`, which means "not saved", and the
  recorder noted no outcome for it. Seed 323 with only client restarts at five times the load left 1,107 such attempts,
  and none once they were recorded as not saved; nobody had read any of them. The original record is gone, so its one
  attempt is explained by this mechanism, not traced. A run that kills no client now fails on any such attempt.
- **"Acknowledged, but absent"** in an earlier catalog run had been blamed on a counter, whose side commit
  could throw its own unknown outcome through the publication. The checker then resolved the wrong commit
  ID as saved. That fits the log: all three were publications, in a run with 1,737 unknown outcomes. The log
  has no commit IDs, so it proves no more. The 11 runs since that fix, the same seed included, are clean.
- **396 corrupt payloads** in the first record from separate machines equalled the 396 objects that a
  latency probe had created in the same database. The probe now deletes them, and the run was repeated.
- **Seed 203** restarted a server on a port that the kernel had given to an outgoing connection. Ports
  now come from below the machine's ephemeral range.

## What these machines cannot sustain

At 1x the throughput held, but re-indexes, which queue for each other's objects and need many round
trips, fell behind until about 30 transactions a second timed out. With 4,000 clients the 50 updates a
second of the hot node queued for seconds in the same way. So failovers were measured at 0.5x, which is
sustained, and at an offered 1x, but not at 3x.
