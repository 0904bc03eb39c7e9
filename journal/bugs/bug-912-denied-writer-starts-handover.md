# Bug 912: a name that may write nothing made the primary rewrite an imported map

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** The denied vote left a commit without a writer, which fixed the map's kind from the denied client's handle, and locked the application out.
- **Cause:** `MapHandovers.deferVote` ran before `GrantValidation`.
- **Fix:** The vote that starts a handover must have a grant for that map. If it lacks one, only that vote is refused, and the next waiter starts the handover. A
  limited writer that only reads another imported map may start it too, if the export states the map's kind, so that its handle decides nothing.
- **Rejected:** The client's name as the handover's writer. `undo --writer` would select that commit. The name is recorded as its client name.
- **Same mistake:** `gc`, claims of OIDs and changes of the policy were authorized from a policy that could be old. They now wait for a barrier.
- **Cost:** With a certificate, each request of `gc` and each claim of OIDs takes one more barrier. Not timed.
- **Tests:** `AccessCheckTest.deniedVoteStartsNoHandoverAndDelaysNoOther` and `claimOfOidsSeesAWithdrawalThatIsNotAppliedYet`.
