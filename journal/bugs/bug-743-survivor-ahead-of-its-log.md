# Bug 743: a survivor with a damaged log crashed at every start after `member recover`

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** One bit of a record after the only survivor's checkpoint was changed. `member recover --servers` reported the damage and succeeded. Every start
  then ended with "Broken invariant: stored data is a prefix of the log".
- **Cause:** The fork cuts the log at the damage, but the change log had already written the records of later commits. In an ordinary cluster the peers supply
  those entries again; a fork gives their indexes to others. The same happens without damage if a server crashes after it applied entries that it had not written.
- **Fix:** Before it forks, the command compares the log with everything derived from it. It discards the change log's unsynced records, which the replay restores
  as far as the log reaches; opening the store does the same by itself. If the store or the change log has *synced* a TID that the intact log lacks, it refuses, and
  names the two ways on: leave the server out, or recover it alone, which keeps those commits.
- **Rejected:** Cutting the store back. It has no such operation, and would drop commits that may exist nowhere else.
- **Cost:** The command reads the log after the checkpoint once more. A survivor is refused even if another has the missing entries, which it cannot know.
  That needs damage right after the checkpoint, among the commits that were applied while the checkpoint synced.
- **Tests:** `SiteLossTest.survivorWhoseStateIsAheadOfItsLogStartsOrIsRefused` and `FileChangeLogTest.discardingUnsyncedRecordsKeepsExactlyTheSyncedOnes`.
