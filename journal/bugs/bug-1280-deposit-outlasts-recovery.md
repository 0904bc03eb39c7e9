# Bug 1280: a deposit outlasts `member recover` (open)

- **Found by:** the model `models/rejoin.pml`, during the fix of [bug 1200](bug-1200-witness-revives-recovered-cluster.md). Release 0.4 has it too.
- **Symptom:** Of three voters, S fails. R shuts down cleanly, and leaves its [deposit](../reboots-beside-dead-voter.md#deposits) with W. W runs behind a
  partition while `member recover` runs on S. R starts, gets its deposit back, and commits with W. Those commits are lost when the new cluster retires the two.
- **Cause:** A deposit does not expire, and neither R nor W can learn of the recovery.
- **Test:** `MarkerExpiryTest.holderThatRanThroughoutARecoveryReturnsNoDeposit`, expected to fail.

## No rule keeps every promise

| Time | A: R and W must commit | B: the command must succeed | The bug |
|---|---|---|---|
| 0 s | S dies | S stops | S stops |
| 1 s | R deposits with W | R deposits with W | R deposits with W |
| 2 s | | The site of R and W is destroyed | That site is cut off |
| 3 to 63 s | | `member recover` on S | `member recover` on S |
| 70 s | R starts beside W | | R starts beside W |

R and W have the same disks, clocks and messages in the bug as in A, a [clean reboot beside a dead voter](../../docs/replication.md#deposits), which may take any
time. The command has the same inputs as in B, the [loss of the voters' site](../../docs/sites.md#losing-the-voters-site): S stopped before the deposit, so its disk
has no trace of it. Both sides therefore act in the bug as they must in A and B, and that gives two clusters. A fix has to give up A or B.

| Option | Result |
|---|---|
| A deposit expires after 60 s (`experiments/expiring-deposits/changes.patch`, at 34ca6f08) | The bug's test passes. It gives up A: all 12 cases of `HealthyMajorityTest` and 1 of the 23 of `MarkerDepositTest` fail, since a clean restart of over a minute beside a dead voter stops commits. It would turn every such restart into [bug 716](bug-716-pause-beside-dead-voter.md) |
| The command refuses unless each other voter's host rejects the connection | Not built. It gives up B, and a firewall can reject too |
| The command demands `--discarded-voter` until no majority remains, as with four voters | Not built. After the loss of a site nobody knows whether its disks are destroyed, so the recovery would wait, or the statement would be a guess. It adds no input that differs between B and the bug |

What limits the damage: the command prints that the other servers must stay down, and the new cluster retires them at its first contact.
