# Review of the finished system

A review by a model that wrote none of the code: the whole build, a new user's first steps, and the three
paths of [the architecture](../docs/architecture.md).

## The whole build

Until then, each module had only been tested alone. The Java checks ran from fresh clones on 8-core and
2-core VMs, and on an 8-core VM shared with eight spinning processes.

| Failure | Cause | Fix |
|---|---|---|
| Error Prone, twice in ten minutes | Commits that had been built only with `-Pquick` | The warnings were fixed |
| `MembershipTest`: address in use | Test ports went up to 32000, and that machine's ephemeral range starts at 16384. The replication tests took ephemeral ports outright, and bound them again after a restart | One `FreePorts` for all modules, below the real range |
| `MembershipTest`: the primary stepped down during `member replace` | A product bug. A read replica's replies do not count toward the quorum check, so it looked silent when it was promoted. With one voter dead, three of four were needed, and the check ran before its first reply | A promotion counts as a reply, and the command repeats a change that an election interrupts. Before: 2 of 2 parallel builds and 1 of 8 single runs failed. With the first fix alone: 0 of 8 single runs |
| `CopyDownloadTest`: a copy above its rate | The throttle charged each chunk after letting it pass. With four in flight, the last one could be a full chunk | Each chunk waits for its own bytes too |
| `OutageTest` on 2 cores: no cache reset | The test waited for the exact changes to expire. A summary that ends at a bucket boundary outlives them, so the server rightly kept the cache | The test also waits for the summaries to expire |
| `CacheEvictionTest`: 99 of 100 hot entries kept | A full index evicts the least used of eight adjacent entries, and the test's generator was unseeded. Of 2,000 seeds, 1,885 keep all 100, and the worst keeps 96 | A seeded generator; the assertion is unchanged. The policy stays, because independent samples would cost eight memory misses for each eviction |

| Java checks, 8-core VM, one run each | Wall time |
|---|---|
| One module at a time | 506 s |
| `--threads 4` | 355 s |

The chain `replication`, `server`, `testkit`, `operations` or `benchmark`, `cli` sets that time, and at
most three modules overlap. `bin/test` therefore uses three threads, and runs the Python checks beside
them; below 8 cores it runs everything in sequence. Concurrent test JVMs could take the port of each
other's stopped server, so `FreePorts` reserves each TCP port by binding the UDP port of the same number.

All of `.ci/run`, with its dependencies already downloaded, took 467 and 489 s on an 8-core VM. Without the
Python checks, it took 609 and 637 s beside eight spinning processes. `bin/test-distribution` passed, and
each of the three fuzz targets ran for 30 s without a finding.

No run on 2 cores was free of failures. In the last, `member remove` of the primary waited for its
drain until the timeout. The likely cause, not confirmed from logs: a drain request transfers the primary
role only once, and only if another voter serves at that moment.

## A new user

A bank-transfer application was written from the README, and three servers were deployed with TLS on
three 2-core VMs. With one server killed, it was replaced while the application ran: 3,245 transfers were
acknowledged, the slowest in 47 ms, and the database and a restore of its backup held exactly those.
`member add` took 4 s, `member replace` 10 s, `backup` 3 s and `restore` 2 s.

| What went wrong | Fix |
|---|---|
| `java Hello.java` ran the machine's default JDK 17, which reports a syntax error. Only `bin/tidemark` finds JDK 25 by itself | The README sources `bin/java-home.sh` |
| Four lines of native-access warnings at each start | The README and the guide give the flag |
| Neither the README nor the operations page said how the program reaches a server | Both name the archive |
| The guide did not show `certificates`, and denied that `classpath` can include the test kit | Corrected |
| A restored cluster has a new certificate authority, which nothing said | Documented. Reusing the authority would need its key in the backup |
| Five pages were missing from the README's table | Added, with a test |

`status` reported "Degraded" while `--servers` still listed a removed server. It now judges only the members.

## Design

The three paths have no detour: a miss crosses two threads in the client and one in the server, and each
hand-off of a commit is to the owner of the state that it needs.

- Two decorators repeated about ten forwarding methods. They now extend `ForwardingObjectStore`.
- Four pieces of Java code found free ports. One remains.
- `Confirm(-1, 0)` and `AllocateOids(0, 0)` appeared five times unexplained, and are now named constants.
- Two getters had no caller, and two different classes were named `ClusterCommand`.
- Metaphors were renamed, among them `Nemesis`, `Dice`, `World`, `Standing`, `victim` and `settle`.

The other matches of a duplicate search are picocli option declarations with different texts and defaults,
builder setters, and a small `ManualScheduler` in both the client's and the server's tests. Sharing that
would need a test artifact for `protocol`. The client's `Session` is the longest file, at about 450 lines,
but it is one state machine, and splitting it would spread the transitions over several files.

On 2 cores `MembershipTest` failed in 2 of 10 runs: the primary role did not stay where `drain` or
`transfer-primary` had put it. Both commands now repeat their request, and 16 of 16 runs passed. Why the
role moves was not established, and no whole build has been run on 2 cores since.

## The final check, at 4f127bd

Another model, which had written none of the code before, repeated the check. It did write the founder check and
`tidemark changes` below, so those two have had tests but no independent reading.

### The two exceptions to P1

| Exception | Verdict |
|---|---|
| A founder that is rolled back as a whole leads alone | The impossibility argument holds for the server, but overlooked a new client's address list. [Narrowed](rejoin.md#the-address-list-as-a-witness), not closed. The commits made there can now be listed and read |
| A single server drops a last record that has lost a sector | All of its disks have then lost synced data. A second sync for each commit could report the loss, but not undo it. Stated as P1's scope |

### Changes by others

| Change | Finding | Result |
|---|---|---|
| The checker's full-disk rules | As strict as before elsewhere. But commits had no deadline to resume, so the next fault's failover could hide a hung primary, and nothing required reads to continue | Both rules added |
| Longer slices for batch loads | With more than five batches on a loop, the slices lengthened each other to their limit | The waiting slices share one budget |
| Fan-outs spaced by their duration | One pause of 9 ms within a flush would have delayed the next fan-out beyond the visibility target | A flush counts for at most 1 ms |

All three were found by reading. None affected P1 to P7 or I1 to I6.

### Runs

| Run | Result |
|---|---|
| `models/check-rejoin.sh` | 5 safe searches and 10 expected violations, with the state counts in [rejoin.md](rejoin.md#model) |
| Rolling upgrade from 5a86486: three servers with TLS on one 8-core VM, 8 old clients, a primary of each version in each mixed state | No violation in 80,465 commits and 2.0 million reads. 34 commits were reported as not saved: 33 interrupted, one with an expired vote. The old clients reopened their caches, the replicas agreed, and an old backup was continued and restored. A rehearsal with 18a490f's code had passed too |
| A bank-transfer application on `bin/package`'s archive from a fresh clone: three 2-core VMs with TLS, a standby killed and replaced | 4,280 transfers acknowledged, the slowest in 98 ms. The database and a restore of its backup both counted 4,280 |
| A founder rolled back, with TLS on one VM, and then "Recovering diverged commits" | A new client with both addresses was refused. One with only the founder's made 431 commits, and `changes` listed 431. The cluster kept its own 458 transfers |

In the last run, `member recover` told the operator to delete the data of all other servers, which in that procedure
would destroy the real cluster. The message now names both cases (`31d35f6`). That text, and a shared
declaration of the scenarios' `--cache-entries`, are the only changes to the code after the final measurements.

### Documents

The three paths of the architecture matched the code, apart from three omitted steps and two threads. The failure table in
`operations.md` repeated measured delays, and now gives the timeouts. The journal lacked the reasons for the topology,
the fan-out, the identifiers, the isolation level and the horizon; [topology.md](topology.md) and
[identifiers-and-snapshots.md](identifiers-and-snapshots.md) reconstruct them.
