# The real log in the simulation

## The problem

The [simulation](simulation.md) replaced the replicated log with a model that could neither lose a commit nor stall. Every
lost commit and outage since then lay in the code that it left out.

## Choices

- **The cut is below the protocol.** `ReplicationEnvironment` supplies threads, files, sockets, clocks and randomness. The
  hello, the check for clones, silence timeouts and the codec are real; only `NettyPeerTransport` is not. The state
  machine's thread became steps on an executor. MicroRaft needed no change, and a seed's trace is the same in another JVM.
- **The operator asks for anything.** It tries to remove voters down to none and to promote during outages, and the log must
  refuse. An operator that followed the rules would pass with the rules removed.
- **The stores stay in memory**, so a store copy is a model: a delay, a hold on the log, and a new `ServerCore`. Its chunks
  have their own crash tests.
- **Progress under sickness has its own kind of run.** Among other faults no majority is ever surely healthy, so no bound holds.
- **A second oracle compares applied entries by index.** It reports a lost commit at the first entry that differs, even an empty one.

A run has about 22,000 events, against 8,000 with the model. Six threads of a busy machine made about 90 runs a second.
Buffers of 2 MiB for each log reader and writer were the largest item in the profile, and now grow on demand.

## Uniform faults were not enough

With crashes, partitions and lost disks drawn independently, about 600 runs each found neither of the lost commits
below. They need one server to miss a change, and then exactly the servers that it knows to lose their disks. One fault now
does that without knowing any rule: an outage, then the tolerable number of losses among the servers that the absent one
knew, then a partition that leaves them together. A fifth of the voter changes start such an outage within 80 ms.

## Removing each safeguard

| Removed | Kind of run | Violations in runs | Report |
|---|---|---|---|
| The minimum of three voters, and the wait for both voters of two (the two-voter rollback) | membership | 5 in 1,312 | P1 |
| Only that minimum | membership | 0 in 1,297 | The wait leaves a window of milliseconds, which only the Spin model hits |
| The wait for every voter that stays (growth with a voter down) | membership | 10 in 1,592 | P1 in 9 |
| The fence of a replaced disk | membership | 1 in 95 | P1 |
| A leader that needs a copy is not the primary | all | 9 in 527 | Broken invariant: the log builds on this server's initial state |
| Only a valid lease is progress (the lagging standby) | sick minority | 1 in 211 | No lease in 8 s |
| The handover for a blocked client port | sick minority | 10 in 177 | No commit in 8 s |

The rows ran at different commits of this work. The build's 400 seeds therefore do not reliably guard the rarer ones; scripted tests do.

## Bugs found

None lost a commit.

| Runs | Bug | Fix |
|---|---|---|
| 2 in 17,427 | A member stopped at every start with "a restart repairs the log". Its installed copy ended before the oldest point from which a start scans, and an entry between the two was damaged | A member that meets a damaged entry copies the store |
| About 1 in 1,000 to 6,000 | Outages with a sick minority | [Sick members](sick-members.md) |

One false alarm: a disk image included pages that a failed sync had dropped.

## Runs on the final code

36,331 runs had no violation: 20,019 from seed 1,000,000, on the same replication code shortly before commit c003d86, and
16,312 from five ranges above seed 2,000,000 at that commit. The runs that found the bugs above are not counted.

At e8a263e, with map operations and patches, 100,800 more runs had no safety violation, and **one of liveness, which is not fixed**.
In seed 8005101 a primary that loses packets hands over to a member with a slow link, and nothing commits for 8 s.

## Scripted tests on simulated time

The tests of `replication` took 214 s, of which `SickMemberTest`, `MembershipRulesTest` and `SlowLeaderTest` took 126 s, nearly all of it waiting for
timeouts. A test of a marker's expiry would have added minutes.

| Option | Verdict |
|---|---|
| Shorter timeouts | A busy host then causes elections ([leader changes](leader-changes-in-tests.md)) |
| The simulator of `testkit` | It depends on this module, draws its own faults, and cannot reach the log's package-private state |
| Real threads that take turns | A write that blocks while it holds a lock would block the thread whose turn is next |
| An event queue behind the same `FaultyCluster` | Chosen: the scenarios keep their text |

A simulated task cannot block. A slow write on the Raft thread therefore completes at once, and that thread's frames and later tasks are held back instead.

The three classes now take 1.8 s. `RejoinTest`, `DiskFenceTest`, `DivergedHistoryTest` and `LeadershipTransferTest` moved too, and the module takes about 40 s with its new
tests. Waits for "no leader" became longer, since they are free; at 30 s each, two of them expired the markers of a scenario's stopped servers, so they take 10 s.
`RandomFaultTest`, `ResourceLimitTest` and `MicroRaftLogTest` stay on real threads, files and sockets, whose races and limits are their subject.
