# Bug 108: a backup beyond the change log waited for a server that was down

- **Found by** an independent model-written test of the fix of bug 35.
- **Symptom.** The run exited with 3, or `--follow` waited, instead of exiting with 1 and advising a new directory.
- **Cause.** A server gave one error code for changes that had expired and for changes that it alone had lost. Since bug 35 an
  unreachable server makes the second transient, because it may have them.
- **Fix.** Changes older than `changes.exact_retention`, by the replicated timeline, get `SNAPSHOT_TOO_OLD`. The command still tries
  every server, but that code outranks a transient one. `changes` had the same mistake, and exited with 3 instead of 2; its pages now carry that TID.
- **Test.** `BackupServerFaultTest.backupBeyondTheChangeRetentionFailsAlthoughAServerIsDown`.
- **Cost.** A run whose versions are reclaimed asks every server before it falls back to an inexact increment.
