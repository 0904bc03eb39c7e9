# Bug 187: a lagging member reported `verified` during its store copy

- **Found by:** an independent model-written test of the fix of bug 161.
- **Symptom:** A server was down for longer than the retained log, and reported `verified` while it copied the store. The operator
  rebooted the next server, and none served until the copy ended. No commit was lost.
- **Cause:** `needsStoreCopy` compared the state only with the server's own log, which still continued it. The leader's manifest had requested the copy.
- **Fix:** It is also true until the state reaches the index of the last copy request, including between failed attempts. Voting is unchanged.
- **Cost:** `CopyPeers.hasQuorum` reads the same flag, so a copy with unrepaired damage does not count a peer that is itself copying,
  and may wait for a silent voter instead. That needs more than three voters, or a read replica as the receiver.
- **Test:** `RejoinTest.laggingFollowerNeedsStoreCopyUntilItIsInstalled`.
