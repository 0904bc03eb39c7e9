# A day of history on twice the data

## The problem

The publisher has `L` = 1.5 TB of objects. `vandel` stored 10.5 KB a commit at db585327, with data 17 times the cache, so 25 hours at 1,200 commits a second are `H` = 1.13 TB.
(On the quiet machine the store now grows by 10.9 MB a second at 1x, or 0.98 TB, and the log by 15.6 MB.)
That leaves 0.37 TB of a 3 TB disk. Three things needed more:

- History was shortened above a quarter of the disk, which alone asks for 4.5 TB.
- A store copy needed room for a second store. It now [moves only the changes](logical-copy.md).
- A compacted segment waits a whole retention period for the horizon, with the dead copies of every record that was moved out of it. Compacting earlier makes more such copies, so the store
  had a minimum near `L + H + 2 sqrt(L H / 2)`, whatever its tuning.

## Options

| Option | Verdict |
|---|---|
| Change only the quarter | The store still peaks at 4.3 TB |
| Compact only segments whose superseded records have all expired | A cold segment of 100,000 objects gets a new one every few seconds, so never |
| Punch holes for the moved records | Each remaining record of about 1.4 KB would keep one or two blocks of 4 KiB. It also changes files that backups link to |
| Move superseded records too, and rewrite their successors' pointers | Records are immutable, and the rewrite would cascade to the current version |
| **Chosen:** rewrite the waiting segment with only its superseded records, and a table of offsets | The result is an ordinary segment, so backups and verification are unchanged. Only the reader translates an address, when its segment is gone |

A superseded record then outlives its retention by exactly the time for which it waited for compaction. So the waste equals the garbage of one period earlier, and the store takes `L + H + G`.
Packing costs a second read of the segment and one more write of the history, so it runs only while less is free than the store's size.

**The garbage allowance must follow the free space.** The first rule let garbage equal the free space, which is stable on paper. But a new database has much free space in its first day, built up
garbage of half its data, and ran out of space a day later, when that garbage had become waste and the history was complete. With an eighth of the free space, and at least 8% of the data, it does not.

History is now shortened when the free space is below a 16th of it: 71 GB here.

## Measurements

[`experiments/disk-use`](../experiments/disk-use) runs the real store in memory at 1:40,000, with objects of 5 KB, for four retention periods. One run each:

| Disk | Writes | Peak of the store | Bytes written for each committed one, at least |
|---|---|---|---|
| Ample, which is the earlier policy | Uniform | 4.28 TB | 1.2 |
| Ample | Skewed: half of them to 6% of the objects | 4.33 TB | 1.3 |
| 3 TB | Uniform | 2.81 TB | 5.4 |
| 3 TB | Skewed | 2.80 TB | 5.1 |

The counts miss segments that lived for less than 25 commits. At 1x the tight disk thus writes about 70 MB a second for its store instead of 16, which is two drive writes a day.
The compactor's one thread was not timed at that size. `HistoryPackerTest` keeps the 3 TB case, and fails without the packing.
