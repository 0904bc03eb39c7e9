# Bug 19: the TID that `member recover` printed selected the wrong survivor

- **Found by** an independent model-written test of the operator's tools.
- **Symptom.** A server that had stopped early showed a higher TID than one that was killed with a later commit in its log.
- **Cause.** The command printed the checkpoint's TID.
- **Fix.** `HistoryEnd` also reads the intact log. The manual now ranks survivors by term and index, as an election does: a deposed
  primary's unsaved entries can have the highest TID.
- **Test.** `DivergedMemberTest.recoveryReportsACommitThatOnlyTheLogHolds` fails without the fix.
- **Cost.** The dry run reads the log after the checkpoint. Like a start, it first installs a store copy that is already complete.
