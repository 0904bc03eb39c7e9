# Blobs

## Problem

An object has at most 64 MiB and is held whole in the heap, so a video could not be stored, and no ZODB site with blobs could move. A blob
must be atomic with its commit, but a commit has at most 256 MiB.

## Decision

A blob is a manifest that refers to immutable chunks of 256 KiB, all ordinary objects. Replication, checksums, repair, store copies, backups and
exports needed no new code, apart from one line that keeps an object's kind through an import. Files beside the store were not tried: each of
those six would need a second implementation. The price is that every byte is written twice, to the log and to the store.

**The upload object names ranges, and chunk commits only read-check it.** The first plan had each commit append its chunks to that object. Then
every commit conflicts with the previous one, so only one can be in flight, and a blob of 16 GiB rewrites a list of 260 KB 8,000 times.
Ranges double up to 4,096 OIDs, so the object is written about ten times in the first GiB and then once for each.

**Expiry needs no clock and no renewal.** An upload is idle if the TIDs of its object and of all its chunks are older than the timeout by the
database's own age. Those are index lookups. The timeout is `history.max_snapshot_age`, since an upload is a kind of open transaction.
The primary finds uploads by their kind in the index, once an hour. A registry would be one contended object, or a map that every copy and export
must know about. Leaving abandoned uploads to `gc` fails in databases where that is never run, or refuses.

**An unknown outcome is repeated, not resolved.** Nobody else creates those OIDs, so a conflict on the first chunk means that the commit was saved, and gives its TID.

**A stream pins no snapshot.** Chunks never change, so after `SnapshotTooOldException` it continues at the watermark. A stream that is never closed leaks nothing.

## Sizes

One server and one client on 4 cores of a busy host, blobs of 768 MiB, the last three of four runs. A plain file reached 1,130 to 1,420 MB/s.

| Chunk | Chunks in a commit | Commits in flight | Upload, MB/s | Download, MB/s | Range of 64 KiB, µs |
|---|---|---|---|---|---|
| 256 KiB | 8 | 1 | 182, 239, 263 | 1,069, 1,203, 1,598 | 699, 561, 485 |
| **256 KiB** | **8** | **4** | 321, 347, 381 | 970, 1,331, 1,215 | 698, 579, 661 |
| 256 KiB | 8 | 8 | 336, 363, 391 | 992, 1,093, 1,362 | 609, 618, 532 |
| 256 KiB | 2 | 8 | 322, 414, 392 | 1,145, 1,201, 1,431 | 552, 604, 501 |
| 1 MiB | 2 | 4 | 302, 453, 406 | 1,561, 1,239, 1,512 | 1,282, 1,511, 1,529 |
| 64 KiB | 32 | 4 | 299, 338, 269 | 1,020, 980, 925 | 583, 603, 592 |

Overlapping commits gain half. Chunks of 1 MiB double the time of a range, and each takes two regions of a small G1 heap. No server thread
was saturated: the event loop and the apply thread had the most CPU time. The upload misses its target of 500 MB/s, narrowly on a quiet machine once
the JVMs are warm; see [its figures](earlier-figures.md#blobs-and-garbage-collection).

## Mistakes

- **`close()` expired an upload under its own commit.** The natural code opens the upload in a `try` inside the `run` body, which closes before the
  commit. The first version then marked it as expired. It now leaves an upload that an open transaction has taken to that transaction, or to the timeout.
- **Three readers downloaded chunks unasked:** typed scans, change feeds (also the previous version of each deleted chunk), and a preload that
  followed the manifest's references into the cache. The first two now ask `describeObjects` for the kinds, and read-ahead stops at a manifest.
  A flag on `Load` was rejected, since loads of one OID are shared between transactions.

## On running servers

Three servers with `-Xmx1g`, and a client with `-Xmx256m`. The primary was killed a third into an upload of 4 GiB, which took 25 s with its SHA-256, and
the next primary during the download, which took 7 s. The client was on a standby both times. The backup took 28 s and the restore 11 s, each with `-Xmx256m`,
and the restored blob had the same digest.

**Beside `vandel`, the result is open.** With everything on 4 cores of a busy host, `vandel` at 0.1x had a render p99 of 2.2 and 1.3 ms alone, and 9.6 ms
beside `bench blobs`, whose upload reached 190 MB/s. The edit p99 was 21 and 97 ms alone, and 137 ms beside it. The baselines missed the limit too, and that
benchmark first syncs a plain file of 3.5 GB to the same disk. It needs a run at 1x on a quiet machine.
