# Change log and summaries

## Problem

A returning client must learn what changed since its watermark, at a cost that does not depend on
its cache. An hour is 4.3 million commits and 33 million OIDs, about 130 MB of exact records; 400
clients replaying that is 52 GB. A superset of the changed OIDs is enough, but 99% of a client's
unchanged entries should survive it. The same log answers commit outcome queries, and it is appended
to on the commit path.

## Exact records

Records go into blocks of 32 KiB under one checksum, so an append is a copy (140 to 360 ns) and one
in about 700 makes a system call. A block header carries its TID range, which is the sparse index.
The index is not stored: the writer keeps it, and after a restart a file of 16 MiB is scanned at
first use. Opening takes 20 to 31 ms with an hour of records and 176 ms with a week of summaries
(3,408 files).

Each header also has the lowest `baseTid` of its commits. A query for a commit that was never saved
must search to the end of the log; with that field it skips every block that holds only later
attempts.

Damage raises the floor instead of throwing. Callers already handle "no longer retained", and the
consequence, a cache reset, is safe.

## Summaries

Considered on paper and rejected:

- **Rounding the watermark down to a bucket.** The error is small for steady traffic. But a client
  that fills its cache just after a bulk load and then leaves would lose all of it. So the first
  bucket comes from exact records whenever they exist.
- **Sending the stored buckets as they are.** The server does no work, but an hour is about 30
  buckets, and in a small database each is nearly the whole bitmap.
- **Keeping the finest tier for 30 days.** That is 620,000 files. Keeping 1,024 buckets per tier
  bounds the rounding by 1% of the absence.

Ranges are named by real TIDs rather than bucket numbers. An idle period then needs no file, and a
lost file shows as a gap between neighbours instead of looking like an empty bucket.

Measured with `ChangeLogBenchmark`: 400 clients whose watermarks lie within one minute, 4 threads,
one run each unless a range is given, on a machine shared with builds and tests.

| Version | Absence | Objects | All 400 | Bytes per client |
|---|---|---|---|---|
| Two unions: per-client head of up to 1/32, shared body | 1 h | 2 million | 0.26 s | 0.46 MB |
| | 1 h | 300 million | 6.28 s | 39.2 MB |
| Three unions: per-client first bucket, shared middle, shared body | 1 h | 2 million | 0.17 s | 0.50 MB |
| | 1 h | 300 million | 0.95 s | 39.3 MB |
| | 1 week at 60 commits/s | 2 million | 0.75 s | 0.52 MB |

The wrong guess was that a head of 1/32 of the absence is cheap. At 300 million objects it is a
million OIDs for each client. Only the part up to the first bucket boundary is really private, so
the three-union form is the choice.

Building an hour's summaries takes 6 to 12 s of one background thread. The week took 1,028 s, for
165,000 files with two syncs each on a busy disk; both are below 0.4% of the time that they cover.

## What remains

At 300 million objects an hour of Zipf 0.6 writes touches so many OIDs that the set is the plain
bitmap, 37.5 MB. The log produces it for 400 clients in a second, but sending 15.7 GB takes longer
than 2 s on any ordinary network. Entropy coding could at best halve it. The alternative, in which
each client uploads its 4 MB set of cached OIDs, is ten times smaller there, but makes the server's
work depend on cache sizes; it was not built.
