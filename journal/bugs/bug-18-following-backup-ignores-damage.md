# Bug 18: `backup --follow` ran on over a damaged backup

- **Found by** an independent model-written test of the limits that the documents admitted.
- **Symptom.** One bit of the base flipped. The run reported nothing, and `restore` refused the whole backup.
- **Cause.** After its first update, `BackupWriter` compared only the files' sizes.
- **Fix.** `BackupChecker` compares the checksums continuously, and the run exits with 4. It has its own thread, since one
  increment can take minutes to read and the updates must continue.
- **Test.** `BackupTest.followingBackupExitsAtDamageToAnEarlierFile` fails without the fix.
- **Cost.** Up to 32 MiB/s of reads on the backup's disk. They use the page cache, so damage under a cached page shows after its eviction.
