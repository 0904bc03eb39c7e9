# Bug 146: a store copy counted an empty voter toward its quorum

- **Found by** a model's reading of the fix of [bug 111](bug-111-copy-spreads-damaged-history.md), and then reproduced with four server processes.
- **Symptom.** While a read replica copied a primary with a damaged record, one standby was killed and the other returned empty.
  The replica installed the damaged record, although the killed standby had it intact and nothing could commit without that standby.
- **Cause.** `CopyPeers.hasQuorum` counted every voter that had answered. Only the receiver had to be verified.
- **Fix.** It counts a peer only if its status says that it is verified. It asks when it decides, because a disk can be lost during a long copy.
- **Cost.** One status request to each answering voter for each record that none can supply, and only while another voter is silent.
- **Test.** `CopySourceSelectorTest.answerOfUnverifiedVoterDoesNotEndTheWaitForSilentVoter`. With the four processes, the replica now waits
  and gets the intact record.
