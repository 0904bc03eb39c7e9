# Telling a damaged last log record from a torn write

## Problem

A start dropped a last record that failed its checksum, as a torn write. If that record had been synced and
acknowledged and was damaged later, a single server lost the commit without a message: all 11 damage cases in
`LastRecordTest` started without an error. With three voters the rejoin rule covers it.

## Options

| Option | Verdict |
|---|---|
| Refuse every bad last record | Refuses after ordinary power losses |
| A second synced write that seals each batch | Doubles the commit's disk time |
| A seal once the log is idle | Leaves a window, and a commit that arrives during the seal waits for it |
| Evidence in the store or change log | Neither is durable before a checkpoint, and a log that ends before the checkpoint was already refused |
| Locate one flipped bit from the CRC | Covers one bit only, and would repair 0.2% of torn 1 MiB records wrongly |
| A checksum per sector | A damaged sector and an unwritten one both fail it |
| A stamp per sector | Chosen |
| The disk marker's write counter | Chosen too; it covers a lost sector, but only until a reboot |

Each 512-byte sector ends with the segment's random salt, inverted in the record's last sector, so the test needs no
field of the damaged record. An offset is written once per salt, so an unwritten sector cannot have the stamp, in a
reused file either. A stamp may differ in 8 of its 64 bits, in case the damage hits it too.

Records grow by 1.6%, and the writer moves each once within its buffer. There is no further write or sync.
Median µs from an append until it is durable, in three alternating runs on an 8-core VM:

| Entry | Disk, before | Disk, after | tmpfs, before | tmpfs, after |
|---|---|---|---|---|
| 2 KB | 405, 378, 354 | 350, 348, 372 | 12, 13, 13 | 17, 12, 13 |
| 30 KB | 414, 380, 346 | 400, 381, 399 | 17, 17, 16 | 22, 16, 19 |
| 256 KiB | 592, 507, 377 | 524, 390, 465 | 48, 49, 48 | 63, 59, 61 |

The tmpfs runs show the CPU's share, about 12 µs per 256 KiB, which the disk's variation hides.

The marker's first use was too strict: it refused any log that ended before its count. `torture --voters 1` failed on
that, since it restores a snapshot of the running server, which must start. The marker now counts only if a part of
the bad record is there.

## The way forward had a fault of its own

The error names `tidemark member recover`. After it, the change log could still hold blocks of the dropped commits,
and the first new epoch would break the invariant that stored data is a prefix of the log. `recover` now cuts the
change log at its last sync (`DiskFaultTest`). The store always opens at its last sync. Damage to an entry that a
checkpoint's sync already covers needs a backup.

## What remains

After a reboot, a last record with a sector that reads back as zeros or other foreign data is byte for byte what a torn
write leaves, and at any time a record that has lost all of its sectors equals a restored snapshot. Only a second write
after the first could tell a lost sector from an unwritten one. A disk that tears within a sector and writes its
end first causes a refusal, never a loss. Segments of format version 1 have no stamps; each start begins a new segment.
