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

## Parity

Stamps left a hole. A last record with a zeroed sector is byte for byte what a torn write leaves, and the marker
helped only before a reboot and only if another sector of the record remained. A commit of 100 bytes has one
sector, so a standalone server dropped it, with a warning, although it had been acknowledged.

The two cases cannot be told apart without a second write, but they need not be: completing a torn write is always
safe, so redundancy in the same write serves both.

| Option | Verdict |
|---|---|
| Refuse whenever the marker counts more than the log holds | Useless after a reboot, and refuses a restored snapshot |
| One parity sector of 512 bytes in the record's padding | Free for most small records, but most disks have 4 KiB physical sectors and lose the record together with its parity |
| Write every record twice | Doubles large writes |
| One parity block of 4 KiB, by sector columns | Chosen. It rebuilds any 4 KiB of consecutive sectors, aligned or not |
| Parity on every server | Not needed: a member has peers, and an election without a verified majority needs every voter |

The block precedes the record, so a reader finds it without the record's length, and its stamps hold that length.
Damage that spares the stamps is located by trying each block against the CRC. The objection to locating a bit that
way does not apply: a 2 MiB record has 520 candidates instead of 16 million, so a wrong match has a chance of 1 in 8 million.
Segment headers are written twice, since losing one lost the salt and with it every record of the segment.

Median µs from an append until it is durable, with the two logs written alternately in one process, in three runs of
500 writes (100 of the largest). The machine, a 32-core VM, had a load average above 30 from other work:

| Entry | Disk, without | Disk, with | tmpfs, without | tmpfs, with |
|---|---|---|---|---|
| 200 B | 292, 238, 186 | 304, 245, 191 | 6, 10, 9 | 9, 6, 17 |
| 2 KB | 231, 174, 186 | 239, 183, 197 | 2, 2, 2 | 7, 6, 7 |
| 30 KB | 225, 245, 287 | 238, 251, 302 | 18, 17, 16 | 26, 25, 26 |
| 256 KiB | 510, 481, 501 | 517, 516, 526 | 150, 152, 148 | 185, 191, 169 |

That is 1 to 7% on the disk. A write of one small commit takes 8 KiB of log instead of 4 KiB.

## Damage below the checkpoint

The scan began at a segment's commit point and ended at the first bad record, even if the checkpoint covered it.
A standalone server then refused to start, and forced recovery dropped the intact records behind the damage.

The reader now searches for the next record with the segment's salt. Skipping is not safe by itself: the lost records
may hold a membership or a rejoin nonce, which the checkpoint lacks. Storing both in every record would cost hundreds
of bytes and grow with the read replicas. Each record instead names the last entry that was not a command, in 8 bytes,
and a member skips only if it has read that entry. The entry at the checkpoint must also have the checkpoint's term,
because after a store copy a log can hold another leader's entries at those indexes.

Segment files are reused, so dropping a damaged suffix used to overwrite it soon. The files are now hard-linked
first, and a file with a second link is never reused. That takes no space or time at the start.

## What remains

After a reboot, a last record that has lost two sectors of one column equals a torn write, and at any time a record
that has lost all of its sectors and its parity equals a restored snapshot. A disk that tears within a sector and
writes its end first can cause a refusal, never a loss. Segments of format version 2 have no parity; each start begins a new segment.
