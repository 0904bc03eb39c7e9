# Bug 1183: a lost vote saves a one-phase resource and neither database (open)

- **Found by:** a model's independent test of the fix of [bug 41](bug-41-zodb-waits.md), with real processes.
- **Symptom:** A transaction writes two databases, and a resource that sorts last and commits in `tpc_vote`. The first database's vote is lost, and its repetition
  waits for over 1 s. The storage releases the second vote, a competitor commits there, and `tpc_finish` raises `FinishFailedError`.
- **Cause:** The storage counts only earlier `tpc_finish` calls as commits of other resources. The call stack does not show what a vote did.
- **Next try:** Release the later votes only if every resource is a Tidemark connection and none has finished.
- **Also:** The reviewer accepts the argument that no design prevents a real conflict only for an agent that is absent beyond the lock timeout. Logged votes would
  survive an ordinary failover or restart of the agent, and have not been tried.
- **Test:** `known-bugs/cases/lost_vote_after_a_one_phase_resource.py`, expected to fail.
