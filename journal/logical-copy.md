# Copying a store by ranges of OIDs

## The problem

[The first design](store-copy.md) copied the source's files. At db585327, on six busy cores with stores of 2.3 and 4.0 GB, it ran at 101 and 117 MB/s on a disk that reads
3.4 GB/s. It had four chunks in flight in one file, a sync every 16 MiB, a throttle of 200 MiB/s, and a second pass on one thread to verify.
Tuning would have left the larger faults:

- Files hold history and garbage: 2.7 to 5.2 TB for 1.5 TB of objects. That extrapolates to 6 to 12 hours without a spare voter.
- Each server lays out its segments itself, so [no other source could continue](bugs/bug-75-failover-restarts-copy.md).
- A server that missed ten minutes of commits copied everything, beside its old state, so the disk had to hold two stores.

## The design

What all servers share is each object's sequence of versions. So the receiver asks for the versions of a range of OIDs after a TID, and writes them into a store of its own.
Its progress is a few pairs: the OIDs below this one are complete at that TID. A later attempt, with any source, starts at OID 0 and asks for what has changed since,
which the source finds in its index without a read. The receiver's outdated state is the same case: hard links to its files, with one pair.

The source reads its live store, and holds its horizon. Opening an export as a second store would have loaded a second index of 5 GB or more.
Each record's checksum is verified as it is read, and a damaged one becomes a marker, for which the receiver asks the other members. So nothing is left for a second pass.
SHA-256 had served to recognize chunks that the receiver already had. Against damage in transfer, CRC32C suffices, as it does on the disk.

Patches of nodes travel as patches: as whole versions, a change of 70 bytes would take 4 KB. Deltas of plain objects are expanded and encoded again, since their base may be older than the copy.
A long history is walked through its skip pointers, in windows of about 32 versions.

**The price** is that the source reads in OID order. Objects that were created together and not changed lie together, and each chunk's reads are sorted, coalesced and prefetched.
A store whose objects have all been rewritten in random order is read at the device's rate of random reads: 127,000 a second of 5 KB are 635 MB/s, by calculation.

## History

A day of history at 1x is 800 million versions, each behind a dependent random read. Options:

| Option | Verdict |
|---|---|
| Always copy it | Hours before the server votes |
| Raise the receiver's own horizon to the copy's TID | Ten lines, and every read path already checks it. **This was the first plan, and it is wrong.** Clients take `SNAPSHOT_TOO_OLD` for the end of history: a revision list would end early and a feed's deletions lose their values, silently. As the primary it would answer `history trim` without trimming the others, and `gc` would collect what they can still undo |
| Copy it afterwards | A record's pointer to its predecessor cannot change, so it needs a second store below the first, in every read, backup and repair. Not built |
| **Chosen:** the horizon stays replicated, and the oldest copied version points to a lost record | Such a load already fails as damaged and is repaired from a peer. A path that nobody thought of gives the right answer or an error |

The manifest records the floor, so that backups state their earliest restorable TID, repairs below it are not counted as damage, and `gc` refuses instead of reading millions of versions from a peer.
The newest GiB is copied, which keeps small databases whole and covers open snapshots. Moving to new hardware replaces every voter within a day, which would have lost the history; so a copy
takes all of it if [another member](bugs/bug-541-replacements-lose-history.md) lacks some.

## Mistakes

- Progress was saved only between rounds of ranges. A test's three hot objects had 18 MB of history in one range, and a killed receiver kept nothing. The store is now also synced within a round,
  and each continuation skips what the receiver has of its object.
- A crash test at every system call found that a second attempt did not sync the directories that the first had created.
- The floor was first set whenever the source limited the history, even for a receiver whose own state reached beyond it.

## Measurements

With all three servers on four busy cores, 1.36 GB of objects of 2.7 KB took 4.6 s, or 293 MB/s, and 8 s of the source's CPU time, including its JIT compilers' warm-up.
A copy of 96 MiB at 4 MiB/s whose source was killed at 80% ended 8.9 s later; before, everything was sent again.
In 500 simulation seeds, 643 copies completed, 168 of them without history, and 30 attempts were resumed.

## What remains

- The change log still travels as files, which may be sent again by another source. It is about 1% of the data.
- The receiver's old and new index are in memory together.
- An outdated state on a disk that history has filled may leave no room for the changes. The operator then empties it.
- A load below the floor runs alone and opens a connection, because its size is unknown.
