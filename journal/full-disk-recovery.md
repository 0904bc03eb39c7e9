# A full disk recovers, and history yields last

Five bugs of 0.4 had two causes. Reclaiming space needed space, or a log entry that a full member could not reach
([844](bugs/bug-844-full-standby-never-recovers.md), [884](bugs/bug-884-catch-up-fills-disk.md), [893](bugs/bug-893-compactor-lacks-space.md)). And
history was shortened by the free space alone, whether or not that freed any ([885](bugs/bug-885-copy-takes-all-history.md),
[886](bugs/bug-886-full-replica-shortens-history.md)).

## Design

1. `SpaceLimits` derives every threshold from `storage.min_free_space` and the segment size. Commits stop at two segments or more, and a follower's apply
   at 1.5. One compaction needs at most 1.25.
2. A follower pauses between entries (`ApplyGate`), and takes a checkpoint. Its log then creates no more files, and stops acknowledging when it has used
   its spare ones. Entries without writes still apply, and so do an eighth of a segment of commits in flight, so that reads continue when another
   program fills every disk.
3. The reply to each barrier carries the primary's horizon. A paused member raises the horizon of its own replicated state to that, at most to its last
   TID. No result of apply depends on the horizon, and loads, repairs and copies already check that field, so they need no new case. The states are equal
   again at the tick that set it. No format changes.
4. On a disk with no byte left, the store's horizon rises without a checkpoint, and deletions wait for no writer. After a crash in that window, the
   expired versions read as damaged instead of as too old, until the member applies the tick, which it does before it serves.
5. A member asks for a shorter history only if it is low even with the space that will be freed anyway, and only if its store has files that wait for
   the horizon. The primary shortens for itself, or for voters without which there is no majority.

## Options

None of the rejected ones was built; the reasons are from the code.

| Option | Why not |
|---|---|
| Read the horizon from the committed ticks ahead in the member's own log | A follower holds at most 48 MiB and one window beyond its apply. In bug 844 the trim is hundreds of MiB further on |
| Shorten for the fullest member | One disk that another program fills would take every server's history |
| Let a small member drop its own history, as after a store copy | It would always serve, but silently lowers the number of copies ([bug 742](bugs/bug-742-copy-source-restart-loses-history.md)) |
| Stop shortening while a copy or an export exists | The disk then reaches the limit, the export is dropped, and its retry stops the shortening again |
| Pause at half of `storage.min_free_space` | That is above the released reserve, so standbys with 256 MiB would stop, and so would a replay after a restart |
| Pause the leader too | Nobody would apply the ticks that raise the horizon |

## Limits

- A member that cannot hold the history stays paused until a trim, or until the horizon passes what it has.
- A staged commit that is larger than the remaining space still blocks within its apply. Expired segments are then deleted, but none is compacted.
- A member of 0.4 reports no need, and a primary of 0.4 sends no horizon.

## Tests

`SmallDiskTest` simulates three or five servers with random small disks, a paused member, and copies. It checks that no store outgrows its disk, that a
full minority costs no history, that every member serves after a trim, and that history shrinks by about the lacking space. On 0.4, 8 of its 12 cases
fail. It passed 120 cases (`-Dtidemark.smallDiskSeedCount=60`). Its first version counted the simulated log's releasable space, which is on another
disk there, and so never shortened. The simulation limits only the store's size; `FullStoreTest` and `SickMemberTest` cover compaction and the log.
