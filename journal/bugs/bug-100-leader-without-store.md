# Bug 100: a leader that had lost its store never recovered

**Found by** a model-written test of sick members.

**Symptom.** Nothing committed, although every server ran and one had the whole state.

**Cause.** A leader that needs a copy only handed over, which takes a verified voter with the state. The only server with the state
was unverified after a reboot. Its verification needed a commit by the third, which waited for a copy from the leader.

**Fix.** Such a leader also copies from any member that has applied enough. Only committed entries are applied, so verification does not matter.

**Cost.** None known.

**Test.** `SickMemberTest.leaderThatLostItsStoreCopiesFromAnUnverifiedMember`.
