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

**Open, and impossible to fix.** Take an execution in which A is merely down. Until a message from the successor reaches B or C, directly or
through a client, they have the same disks and messages as after a recovery of A. They must commit in the first execution, so they do in the
second. That covers a successor that is down or cut off, one whose certificates are of another authority, and the time until the
next request of one at new addresses. `formerMajorityDoesNotServeWhileItsSuccessorIsDown` is the expected failure.

The argument uses no property of a format or a protocol, so no change of one helps. It leaves three options, and each breaks a promise.
If B and C wait for A after a restart, a majority no longer serves. If `recover` needs the consent of B or C, it cannot run after their loss.
If they need a lease from an arbiter, its loss stops a healthy cluster. Likewise, `recover` has the same input whether B and C are lost or
only unreachable, so it cannot detect a mistaken run. It refuses while any of them answers, and retirement deletes nothing.
