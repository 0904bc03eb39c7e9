# Log retention by free space, and jobs that yield

## Retention

At 1x the log grows by about 16 MB a second, so the 8 GiB that were retained lasted nine minutes. Only the primary kept them, so a failover during the downtime forced a copy too.

| Option | Verdict |
|---|---|
| Always keep six hours | No. A log that is purged reuses its files. At 5x it writes 236 MB/s into 1.1 GB of blocks, and [new blocks slow the disk](disk-stalls.md) |
| A fixed 384 GiB while a member lags | Fills small disks |
| Keep until a reserve of free space remains | The store's growth and the history would then meet a full disk first |
| At most the size of the store | A copy is faster beyond that, but it leaves out history and needs space. Not built |
| **Chosen:** at most 384 GiB, and no more than stays free | The log gives way as anything else grows, but it must [leave the minimum free space](bugs/bug-543-log-for-dead-voter-refuses-commits.md) |

Followers know the index that every voter has acknowledged, so they apply the same rule without a new message. They do not know that of read replicas.

Such a log has 12,000 files. Finding an entry's segment scanned the list twice for each record, which is now a binary search. With 12,000 small segments, opening the log took 4.0 s on a busy
host, for their headers, and left no segment open. After a catch-up, surplus files were deleted one every 400 ms, which would take 80 minutes; now it is four, and at once if space is scarce.

## The throttle

Copies had a fixed 200 MiB/s and the scrubber 1 MiB/s: too slow on an idle server, and blind on a busy one. `JobPacer` already spaces the commits of jobs by the log's delay, but only on the primary,
and only commits. `JobThrottle` limits bytes on any server, by two signals that each one has:

- **Lease rounds** take the path of a commit, through the primary, a majority's disks and the local apply thread, 20 times a second while clients are connected. Unlike commits they never wait for a lock. The
  fastest recent round is subtracted, so distance does not count.
- **Loads of single objects from the disk**, with their time in the queue. Bulk reads are left out, or a job would slow itself.

The rate falls by 30% after a late period of 200 ms and rises by 4% otherwise, but not above what the jobs use. It has a floor of twice the log's
growth, at which a copy of 1.5 TB would take 13 hours.

**The first version blamed the job for every delay.** Beside `vandel` at 1x on 15 GB of cold data, `verify` stayed at the floor for 200 s. The likely cause was the clients' caches, which wrote over 200 MB/s to the same disk.
Each signal now learns the fraction of late operations while the jobs are near the floor, up to 20%, and tolerates one and a half times that. In a unit test with 5% of loads always late, the rate
settles just below the one that causes more. It has not been measured on a cluster since.
