# Backups of 1.5 TB, on another site

## Problem

At db585327, on six shared cores and 2 to 4 GB of data:

| Step | MB/s | At 1.5 TB, extrapolated |
|---|---|---|
| Full backup: one file at a time, a SHA-256 at both ends, then a checksum pass and a verification of the local copy | 108, 122 | 6 to 12 h, within one pin that lasts 6 to 31 h |
| Increment, uncompressed | 86, 114 | 2 TB a day |
| Its replay, on one thread | 62, 155 | 4 to 10 h for each day |
| Restore of a base, from the page cache | 700, 1,100 | |

Each later run read the whole backup again. A backup could only be a local directory, in plain text, and grew without end.

## The base

| Option | Verdict |
|---|---|
| Current versions by OID range, each at a fresh snapshot | Not built. It is smaller, and merges without a local disk. But it loses the history before the first backup, reads a cold disk at random, and restores through one writer thread |
| The store copy of a member | Rejected. It resumes and verifies by reading its local files, and holds log entries that a backup never needs |
| The server's files, streamed and verified as they pass | Chosen. Both directions are sequential, and parallel by file. The backups of earlier releases are the same thing without encryption |

Without a local copy, `StoreVerifier` has nothing to read. `SegmentChecker` verifies the records in the stream instead, which also covers the transfer, and the server
verifies the index. Only after a damaged segment does the server scan everything, to learn whether a current record is affected.

A resumed copy used to compare a digest of each chunk. On S3 that would download everything again. Exported files are immutable, so name, inode and modification time
identify one, and nothing is read. The price is that a copy resumes only from the same server; files of different servers rarely matched anyway.

The chain of increments starts before the export, and continues every second while another thread copies. So a pin lasts about a second, however long the copy takes. It also made several bases
simple: they are independent entry points into one chain, and retention drops a prefix of both. Bases share no files, although most segments are unchanged between two,
because a new base is also the remedy for damage to an old one.

A merge is a restore into a work directory, and an upload. With a base of files there is no streaming merge.

## Increments

They held expanded objects, so a restore compressed each again, and the store then tried to encode a delta, all on one thread. Now they hold envelopes as the server stores them.
Up to 12 threads verify, decrypt, expand and decode the following files, and the one writer only appends, without deltas. The server's compaction reclaims that space later.

Large envelopes are already LZ4 blocks, so LZ4 would gain nothing on them. Zstandard at level 1 adds entropy coding and matches across versions: 136 MB of the `vandel` workload became 114 MB, and 756 MB of
random letters 486 MB. Its frames can be concatenated, so a following backup extends its last file without expanding it.

A restore to a time read every increment. Each now records its first and last commit if all times in it are undisputed and ordered, which decides as the whole file would unless it spans the target.

At 1x a following backup writes a file a second, 2.6 million in 30 days, and rewrites the manifest each time. Its lists therefore move to immutable pages of 512 items.

## Two writers

S3 has no locks, and a lease by the clock fails when its holder pauses.

| Option | Verdict |
|---|---|
| A lock object with an expiry | Rejected: a paused holder still overwrites or deletes files afterwards |
| The newest writer wins | Safe with the rules below, but a stray scheduled run would end `--follow` |
| Conditional writes of the manifest, unique file names, deletion only after a successful write; and a lease that only avoids needless takeovers | Chosen |

`ManifestWriter` states the rules. The library repeats a write whose answer was lost, which then fails its own condition, so a writer that finds its ID in the stored manifest continues.
Our first rule took any change of the manifest for a live writer. With SeaweedFS and `backup` both killed, the next run was refused, presumably because the dead one's last write arrived late; now it takes two changes.
In 10 rounds of 8 concurrent conditional writes, SeaweedFS 4.18 accepted exactly one each. That took 48 s, so the test has fewer.

## Rates

One run at 933850eb on 32 cores, with 9.2 GB outside the page cache, a key file, and the backup on the servers' disk. By `dd` that disk writes 704 MB/s over 17 GB, and about 420 after the first 10 GB.

| Job | MB/s | Limit |
|---|---|---|
| Full backup | 447, against a target of 800 | Probably the disk, which had just taken the population; 2 to 5 cores |
| Restore | 865 | |
| Replay of 2 GB | 384, against a target of 500 | The disk wrote 396 MB/s; 1.4 cores |
| An increment of 1.8 GB | 111 | One stream of pages; 1.7 cores. The benchmark's short history made it inexact |

On four shared cores, compressing on four threads and not fetching a page beyond an increment's end together raised an exact increment from 106 to 118 MB/s of commits, process start included (one run each, of 1,008 and 756 MB).
S3 was tested for correctness only. A following, encrypted backup to SeaweedFS, with a new base every 25 s and a retention of 100 s, passed 11 kills of itself, the servers and the store under 25,669 transfers: restores to the middle and the end had the cluster's data.

## Libraries

The AWS SDK, without its Netty client, adds 11 MB to the distribution, Tink 5 MB with its dependencies, and zstd-jni 1 MB in its build for three platforms. No client artifact depends on them.
MinIO's client was not tried. The SDK's synchronous client has no upload of unknown length and does not resume a broken download, hence `S3Upload` and `S3Download`.
Its default chains would ask the instance metadata service and choose a host of AWS. With an explicit endpoint and explicit credentials, a mistyped command sends nothing anywhere; an instance role needs a program that refreshes the credentials file.

The JDK's AES-GCM is fast only once C2 has compiled its callers, which takes a number of calls, not of bytes. With Tink's segments of 64 KiB, a backup of 1 GB spent 7 more CPU seconds than without a key. One thread, three times 500 MB, in MB/s:

| Segment | First | Second | Third |
|---|---|---|---|
| 4 KiB | 1,113 | 2,235 | 3,485 |
| 16 KiB (chosen) | 637 | 5,269 | 4,748 |
| 64 KiB | 187 | 6,013 | 7,219 |

The encrypted manifest is wrapped in a checksummed one, because an AEAD alone cannot tell a wrong key from damage. A key for a plain backup is refused, or replacing the files would bypass the authentication.

## Later runs

Listing finds missing and truncated files at a thousand a request. Checksums are compared for at least 256 MiB a run, from a cursor in the manifest that also [advances with the time](bugs/bug-520-unchecked-base.md), so a small backup is still read whole. This weakens what exit code 0 proves for a large one;
That weakened the earlier guarantee, so it [now applies only to `--follow`](bugs/bug-520-unchecked-base.md). The continuous scrub of `--follow` would download 2.7 TB a day from a store that scrubs itself, so there it runs hourly.

The age of the last backup is reported to each server and kept in a file. A replicated command would add a log entry every few seconds and a field to the checkpoint, for a value of which an alert needs only the minimum.
