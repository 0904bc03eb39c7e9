# Bug 880: a backup continued on a forked history, and restored a mix of both

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** A run was killed after it had listed a base that was ahead of its increments. The cluster was rolled back to between the two.
  The next run exited with 0, and the restore had one commit of each history.
- **Cause:** A run compares only the end of the increments with the cluster's history.
- **Fix:** A base is listed only once the increments have passed its store's last commit, and the cluster confirms that both positions are
  in one history. A base that 0.4 left ahead of the increments becomes an unfinished copy again.
- **Rejected:** An epoch in each base. It needs a new format, and keeps the state in which the question arises.
- **Remains:** The manifest of 0.4 has only a base's checkpoint TID. A base of 0.4 whose store is ahead of the increments, but whose
  checkpoint is not, is still trusted.
- **Cost:** A new base counts only after the next increment, and the run asks the cluster about one more position. Not timed.
- **Test:** `BackupStepOrderTest.noManifestListsABaseThatIsAheadOfTheIncrements`, `baseThatIsAheadOfTheIncrementsIsNotKept`.
