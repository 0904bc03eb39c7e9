# Reboots beside a dead voter

## Problem

With one of three voters dead, even a clean reboot of a second stopped the cluster until an operator acted. Since [markers expire](bugs/bug-51-second-cluster.md#expiring-markers),
so did a stop of a minute. After a power cut, every voter had to return: two of three, or four of five, elected nobody. On loopback, `trust-disk` and a restart then took 2.6 s, and
an empty server at the missing address 2.7 s, but both need a person.

A commit is on W of N voters, and at most r disks are old. An election by S voters, u of them unverified, is safe only if `S - min(u, r) > N - W`. With three or five voters that is
the [rejoin rule](rejoin.md) exactly. So with three machines no design survives such a power cut and also commits while one is down: A and B cannot tell two intact disks from a run
in which B and C committed, and B was rolled back.

| Design | Reboot beside a dead voter | Power cut, one stays down | Verdict |
|---|---|---|---|
| Five voters | Yes | No | Electing with any four is unsafe with two old disks |
| Four voters, any three elect | Yes | Yes | Built. Commits need three of four |
| Five voters, commits on four | Yes | Yes | Commits stop while two are down, as with four voters |
| A clean shutdown deposits its marker with a peer | Planned reboots | No | Built |
| Term, vote and a counter in hardware that cannot roll back | Yes | Yes | Needs an update of that device for each write |

## Four voters

The first plan copied the election by every voter: the electors' nonces precede the candidacy, and they are verified once three hold the new term's first entry. It needs a third kind of
admission. It also stalls if an elector needs a store copy while the fourth voter, which did not elect, could have completed the three.

The built rule is more general: **any three count, verified or not, if their processes ran at one instant.** At that instant at most one had lost data, and two majorities share two. Votes
count from processes that the candidate knew beforehand. A leader discards its acknowledgments when it meets a new process. Verification then needs nothing new, since it is the commit of a barrier.

Both conditions apply to verified voters too, and to every membership of four, whether or not the rule is enabled. By reasoning, nonces alone fail here: B acknowledges an entry and is rolled back. B, C and a
moved D elect without it. D returns to its old machine, which is verified, and completes the old leader's three. Under the rejoin rule, B's verification would have needed that leader.
A leadership transfer has no pre-vote, so `TimeoutNow` carries the process IDs.

### Membership changes

A removal from four is unsafe under the rule. Y and Z commit as two of three, while X and the removed voter still know four. They elect with a rolled-back Y: one old disk loses a commit.
Every replacement of one of three voters passes through that state.

| Option | Verdict |
|---|---|
| A setting | Servers can disagree, and an old disk has an old value |
| The removal commits only on all three that stay | The cluster stops if one fails just then, and "pending" depends on a commit index that is not durable |
| Every membership entry clears the rule | Adding the replacement of a dead voter would clear it for the hours of its copy |
| A barrier enables the rule once all four hold the membership, and another disables it before the voters change | Chosen |

The switch is a reserved key among the barrier's nonces, so commit points, segment headers and manifests carry it without a new format. A new cluster starts without it, so its first election
still needs every voter, and three redeployed directories found nothing. A change that is abandoned while a voter is dead leaves the rule disabled until that voter is replaced.

### Forced recovery

After `member recover` on one of four, the other three have the disks and messages of a power cut, in which they must elect. No rule on those servers can differ, so the command must exclude two.

| Option | Verdict |
|---|---|
| One elector must have run without an expiry | Gives up the power cut |
| Require the files of two voters | No recovery from the loss of three, or of the voters' whole site |
| Count the recovered voters, and have the operator name the rest as destroyed or emptied | Chosen: `--discarded-voter`. An empty log is never one of the three |

## Deposits

**The marker must move, not be copied.** Otherwise X restarts on its own marker and commits with Q while P is cut off. X is rolled back to its shutdown and rebooted, withdraws the copy, and elects with P.

The first plan sent the counters after the log had stopped. A lost reply then leaves X in doubt whether it still owns its marker. Reversing the order removes that state: X first gives every peer a token, which
proves nothing yet. One write to its `state` file then names the token and one holder, and changes the incarnation. The counters stay on the disk, beside the token.

| Conflict | Resolution |
|---|---|
| X and P restart together while Q is dead | Tokens are in the holder's marker, and X waits for its holder. A stopping server takes no token, so two never deposit with each other |
| After an orderly stop of all three, X and Q elected without P | No deposit within 60 s of the absent voter's clean shutdown. X cannot tell that from a reboot beside a voter that was stopped for good, so that reboot still waits |
| A server that is verified late may have appended its own newer nonce unchecked | It takes no part in Raft until the holder answers. It is then an old machine with a valid marker, which `DiskFence` covers |
| A recovery may have run meanwhile | `recover` refuses while the holder answers, and a holder that becomes unverified drops its tokens |

A shutdown costs one round trip to each voter, or 2 s beside a silent one. Nothing was added to a commit of three or five voters but two tests of a flag, and 96 bytes in the marker's write.

## Model

`models/rejoin.pml` lets each candidacy of four voters use either rule. Searches have three candidacies and two entries unless stated.

| Voters | Terms | Faults | Rule | Result |
|---|---|---|---|---|
| 4 | 2 | 2 losses | Whole | Safe, 4.9 million states |
| 4 | 2 | 1 loss, 1 move | Whole | Safe, 8.3 million |
| 4 | 2 | Recovery, 2 pauses | Whole | Safe, 1.5 million |
| 4 | 2 | 2 losses | The election verifies | Violated after 420,121 |
| 4 | 2 | 2 losses | A newer process's vote counts | Violated after 519,010 |
| 4 | 2 | 2 losses | Acknowledgments are kept | Violated after 413,768 |
| 4 | 2 | Recovery, 2 pauses | Only the survivor is excluded | Violated after 14 |
| 3 | 3 | 1 deposit, 1 loss | Whole | Safe, 46.6 million, 10 min |
| 3 | 2 | 1 deposit, recovery, 2 pauses | Whole | Safe, 5.7 million |
| 3 | 3 | 1 deposit, 1 loss | The marker is copied | Violated after 84,514 |
| 3 | 3 | 1 deposit, 1 loss | The token is returned twice | Violated after 211,787 |
| 3 | 3 | 1 deposit, 1 loss | It is withdrawn after steps of Raft | Violated after 4,751,751 |
| 3 | 2 | 1 deposit, recovery, 2 pauses | An expired holder keeps the token | Safe, 7.6 million; a violation was expected. One depositor is no majority beside unverified servers |
| 4 | 2 | 3 reboots, 1 loss; two candidacies, one entry | Whole | Safe, 3.0 million |
| 3 | 2 | 1 deposit, 1 loss; two candidacies | Whole | Safe, 1.4 million. The script runs this instead of the longer search |

`models/membership.pml` has the switch. Only the first leader replicates.

| Plan | Losses | Rule | Result |
|---|---|---|---|
| Replacement | 2 | Whole | Safe, 4.2 million states |
| Growth to five | 1 | Whole | Safe, 742,834 |
| Replacement | 2 | The voters change while the rule is enabled | Violated after 433,635 |
| Replacement | 2 | The promotion itself enables it | Violated after 836,877 |

Not searched to the end: four voters with three reboots, a loss and two entries; a move together with a loss and a reboot; growth to five with switches and two losses; a replacement with switches in which both
leaders replicate. Not modelled: two deposits at once, deposits among five voters, a holder that moves, and empty logs.

## Tests

`FourVoterRuleTest` and `MarkerDepositTest` script the cases on the real log, and `DeadVoterTest` on processes. They fail without the discarding of acknowledgments, the disabling barrier, the rule
for empty logs, the removal of a returned token, or its expiry. Only the model checks the process IDs of votes.

The simulation has four voters, clean shutdowns, and a fault that rolls a server back to its deposit. 1,200 seeds elected 125 unverified leaders and made 128 deposits, without a violation. Planted defects:

| Defect | Found |
|---|---|
| A token is returned twice | In 3 of 600 seeds |
| Two of four voters elect | In 4 of 136 seeds |
| The voters change while the rule is enabled | In none of 214 membership seeds. It needs a failure within the milliseconds of a removal; the script and the model find it |

An independent model-written checker of client histories ran on separate processes, amid network faults. It found no violation in these runs:

| Voters | Faults | Commits | Faults injected |
|---|---|---|---|
| 4 | Power cuts and reboots beside a dead voter; old and empty disks | 7,247 | 21 |
| 4 | Those of processes, disks, devices, clients and the membership; two runs | 21,850 | 94 |
| 3 | Clean reboots beside a dead voter; old disks | 6,474 | 20 |

In all seven reboots beside a dead voter, the others served 2.9 to 5.3 s after the start of the processes, on four busy cores.
