# Store copy, repair and member changes

The transfer of objects described here was [replaced](logical-copy.md). The change log still travels this way.

## The problem

A server that is empty, damaged or behind the retained log needs up to 1.5 TB from a peer while the
cluster serves. That takes hours, so the copy must survive restarts of both sides, and a crash at any
moment must leave either the old state or the new one.

## Transfer

The source takes a checkpoint, hard-links its store and change log, and holds the log from there. The
receiver pulls 2 MiB chunks over the control connection, so TLS and roles apply, and backups use the same
commands. The libraries' own snapshot transfers were not used: MicroRaft keeps the chunks in the heap.

| Way to resume | Verdict |
|---|---|
| Record the finished offsets | Not built. Needs a durable manifest, and trusts files after a power loss |
| Skip files with equal name and size | Not built. Two servers give different contents the same name |
| Compare each present chunk by digest | Chosen. It needs no record, and works with any export or source |

The digest is SHA-256. With CRC32C, one of the 750,000 comparisons in 1.5 TB would accept a wrong chunk
about once in 6,000 resumptions. A matching chunk counts for an eighth in the throttle; at full price,
resuming would be no faster than starting again.

Two wrong guesses:

- We thought that digests alone made a copy resumable, and created a new export for each attempt. The
  test with real processes killed the receiver after at least 4 MiB, and the second attempt reused
  14 KB: the new RocksDB export no longer had the large file that it had begun. The source now keeps an
  unreleased export for five minutes and hands it out again.
- The receiver first reported its progress after the installation, so that the source would keep the log
  until it had caught up. The log already does that, with a bound, so the reports were deleted.

## Installation

Store, change log and checkpoint share one directory, so an installation is three renames, and a start
finishes an interrupted one. The whole protocol core is closed and created again over the new
directory. Swapping the store beneath a running core would have needed a reset path in each of its
parts, for a server that has no clients at that moment anyway. The cost is disk space for both states.

## Damage

- A damaged record is fetched through a command of its own that reads the peer's store without repair.
  With ordinary loads, two servers with the same damage would ask each other until their timeouts.
- A state that does not open is moved aside, not deleted, and only if a peer with data answers.
  Otherwise a defect in a new version could empty every server at once.
- The log stays in place. The first plan discarded it too, which would have made the server unverified
  and taken its vote from the cluster for the whole copy.

## Measurements

Single runs on 16 cores that other work saturated (load average 45 to 60), so they show that the paths
work and not how fast they are. Three servers with the segment store, 60,000 objects, 30 clients,
`vandel` at 0.2x for 35 s.

| During the run | Failed transactions | Violations | Longest commit gap | Edit p99 |
|---|---|---|---|---|
| Nothing | 0 | 0 | 46 ms | 64 ms |
| Transfer, drain and restart of each server; the third may have fallen after the load | 0 | 0 | 269 ms | 328 ms |
| A standby killed, wiped and copied | 0 | 0 | 148 ms | 213 ms |

That copy moved 575 MB in 15 s, a fifth of the configured rate, and the server was verified a second
later. Whether one outstanding chunk reaches 200 MiB/s on an idle machine was not measured.

A full disk was tried on a tmpfs of 600 MiB, with one server, `storage.min_free_space` at 150 MiB and
commits of 1 MiB. Commit 213 was refused with `DISK_FULL`, all 212 objects read back, and commits resumed
5.1 s after a file was deleted. Free space had fallen to 49 MiB by the first refusal: the state of a disk
reaches the primary only with that server's next barrier, and the log had prepared spare segments. The
default reserve of 1 GiB leaves room for that, but a small one does not. [fault-testing.md](fault-testing.md)
describes the accounting that replaced this.
