# Bug 520: a growing backup never read its base again

**Found by** an independent model-written review of the sampled check, and then shown with the commands.

Each run read 256 MiB in the order of the file names, from where the last had stopped. New increments sort after the older ones, and the bases before all of them.
Once the cursor had reached the increments, it returned to the bases only if runs added less than 256 MiB. With 290 MiB between runs and four bytes overwritten in the base, three runs exited with 0 while
`restore` exited with 4; without new commits, a later run found the damage. A following backup on S3 read 256 MiB an hour, so it had the same limit at 75 KB of increments a second.
Even without growth, daily runs needed 16 years for 1.5 TB.

| Option | Result |
|---|---|
| Read everything at each run, as 0.3 did | Hours before each increment |
| End a pass at the files that it began with | Bounded, but still 16 years |
| Size the sample by the elapsed time and the backup's size | In name order, new files still use it up, if they exceed a seventh of the backup a day |
| **Order the files by a hash of their names, and advance through the hashes with the time** | Every file is due once in a period, whatever is added or deleted. The manifest holds two numbers |

The period is 7 days, as for the servers' scrubber, and 30 on S3, which charges for reads and scrubs itself. A single run reads what is due before it adds commits, so that it never reports a damaged backup to the servers.
`--follow` reads only 256 MiB first, because after a long outage the due files would delay the commits for hours.

**Test.** `BackupLifecycleTest.dailyRunsReadEveryFileWithinAWeekWhileTheBackupGrows` and `runAfterAWeekFindsDamageBeyondItsSample`.

**Later.** Even a weekly check let a run exit with 0 on a backup that cannot be restored, which release 0.3 promised not to do. A run without `--follow` reads every file again.
`--follow` does so after its start, on the checker's thread, so the commits do not wait; on S3 it had taken up to 30 days to find what 0.3 found before its first increment. Each start therefore downloads
the whole backup once. An outage of the store beyond `--s3-timeout` restarts that pass. The backup's age is reported meanwhile, or every restart would raise an alert for hours.
Tests: `singleRunFindsDamageBeyondTheSample` and `followingRunReadsEveryFileAfterItsStart`.
