# Bug 51: removed or superseded servers formed a second cluster

- **Found by:** an independent model-written test of the documented limits.
- **Symptom:** Three servers were replaced, the first while it was down. The other two were emptied, and all three started again.
  They elected the first, and acknowledged commits under the real cluster's ID.
- **Cause:** An election by every voter counted any number of empty disks, although only those disks had recorded the removals.
- **Fix:** A vote reply states whether the voter's log is empty, and such an election needs a majority of voters that have a log.
- **Cost:** A cluster that has really lost half of its disks or more needs `member recover`; it used to continue, possibly without
  saved commits. The reply has one more byte, which 0.2 ignores and does not send, so the rule needs upgraded servers.
- **Test:** `MembershipRulesTest`: `removedServersWithOneOldAndTwoEmptyDisksElectNobody` and `oneOldAndTwoEmptyDisksElectNobody`.

## After `member recover`

- **Symptom:** Two of three servers started again after the third had been recovered, and acknowledged a running client's commit.
- **Cause:** The successor only refused them.
- **Fix:** `recover` writes the lost members of its configuration and its log into `replication.superseded_servers`. `RecoveryFence`
  retires such a server durably: before its log starts, if a successor answers at a configured member's address, and otherwise at the
  successor's next request, every 250 ms. Both commands need the server role.
- **Rejected:** Retiring at contact with any descendant. A restore drill is one, and so is the copy from which an operator reads diverged
  commits beside the running cluster. For the same reason, a configuration without other members, or with changed addresses, supersedes nothing.
- **Rejected:** Retiring on a client's report. The old server cannot check it, so a read-only certificate could stop a cluster for good. If it
  asks the successor instead, the report adds nothing. A client that has used the successor already refuses the ancestor.
- **Cost:** A start waits up to 2 s for a silent member. The successor dials the old addresses until the key is deleted. Release 0.2
  refuses that key. A mistaken `recover` now retires the healthy servers too, whose data then needs another `recover`.
- **Test:** `SupersededServersTest`.

## Expiring markers

That fence needs contact. Without it, B and C started again after the recovery of A and committed. `recover --directory` also created a new
authority by default, so two TLS clusters committed even while they could reach each other.

This entry used to call that impossible to fix: B and C have the same disks and messages as when A is merely down, and "must commit" then.
The argument overlooked that they need not after a reboot, and that time is an input.

- **Rule.** A marker expires after T (`replication.marker_expiry`, 60 s) without a renewal, and `recover` lasts at least T. Servers that were
  down throughout are then unverified and need every voter, of whom one is retired. `recover` of a TLS cluster needs its authority.
- **Two clocks.** The monotonic one survives a wall clock that is set back. The wall clock covers a suspended machine, and narrows
  [bug 59](bug-59-restored-memory.md). A running server compares them before each message and after each event, since a pause ends anywhere.
- **An unverified server takes a new nonce too.** Otherwise an admission that waited in its socket verifies it after the pause.
- **Only a running log renews,** and it writes the time of its last check, not a new reading. A start that keeps failing answers no
  request of `recover`, and so must not keep the marker valid.

| Option | Verdict |
|---|---|
| Verification ends T after the last confirmation by a primary | Also covers a minority that runs behind a partition, and was safe in models of 3 and 5 voters. But a network outage while one machine is in repair would need an operator |
| An expired server counts beside one that never expired | Keeps three voters available with one dead and one long restart. But it gives up the narrowing of bug 59, and lets one cut-off server revive the old cluster. Not built |
| Retire the survivor first, and then wait | The first plan. A member that returns during the wait shows that the recovery is a mistake, but the survivor is then already retired |
| Lock the survivor, poll the others for T, and then retire it | Chosen. The lock keeps it from voting just as well, a refusal changes nothing, and the wait overlaps the copy of the store |
| T as a constant | Tests would wait for a minute. It is a setting, which can [only be lowered](bug-262-marker-outlasts-recovery.md) |

`models/rejoin.pml` has the expiry and the recovery as steps, and asserts that no election or commit follows.

| Voters | Candidacies | Terms | Other faults | Rule | Result |
|---|---|---|---|---|---|
| 3 | 3 | 2 | 2 pauses | Whole | Safe, 152,298 states |
| 5 | 2 | 2 | 2 pauses | Whole | Safe, 1.7 million |
| 3 | 3 | 3 | 1 pause, 1 loss | Whole | Safe, 6.6 million |
| 3 | 3 | 3 | 1 pause, 1 move, no recovery | Whole | Safe, 8.8 million |
| 3 | 3 | 2 | 2 pauses | No expiry | Violated after 16 |
| 3 | 3 | 2 | 2 pauses | The nonce is kept | Violated after 192,782 |
| 3 | 3 | 2 | 2 pauses | The survivor is not retired | Violated after 29,694 |
| 3 | 3 | 2 | 2 pauses | An expired leader keeps its role | Safe, 340,549; a violation was expected. It steps down anyway, as after a reboot |

**Cost.** A recovery takes a minute. With one of three voters down, a second that is stopped for a minute without a [deposit](../reboots-beside-dead-voter.md#deposits), or whose wall clock jumps by as
much, stops the cluster as a reboot does. Markers of 0.3 have no time, so the first election after the upgrade needs every voter.

**Tests.** `MarkerExpiryTest`, `SupersededServersTest.formerMajorityDoesNotServeWhileItsSuccessorIsDown` and `RecoveryAuthorityTest`.

**The remainder.** A majority behind a partition receives the same whether the survivor is down or recovered, and must commit in the first
run. So must all the old voters together, if the survivor was a read replica or an empty server takes its address. `recover` has the same input
whether they are lost or unreachable. Retirement at first contact still limits those cases, and deletes nothing.
Three of four voters need no markers, so `recover` must [exclude two of them](../reboots-beside-dead-voter.md#forced-recovery).
