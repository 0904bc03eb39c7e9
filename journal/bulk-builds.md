# Bulk builds and loads

## Problem

`buildIndex` ran one transaction of 4,096 keys at a time: 700 to 834 articles a second, or 28 hours for 83 million, and each server wrote 31 KB an article.
An indexed load needed threads, batches and `preload` calls from the application, and reached 2,135 to 2,318. The aim was 20,000 for both.

## Roofline

An article has 242 word entries of 23 bytes and four tree entries, so 20,000 a second are 4.9 million entries and 110 MB of operations. That leaves 50 µs an
article for each serial stage, or 0.2 µs an entry. A tree takes 1 to 1.5 µs for a key in apply, and a client's `TreeMap` about as much, so neither may see the words.

## Options

| Option | Verdict |
|---|---|
| A server builds from its own store | Rejected. Servers do not link the typed layer or ICU4J, every member would repeat the work or need a new transfer, and a build would have to survive failover by itself |
| Sort everything at one snapshot, upload finished nodes, then catch up with the change log | Rejected. It needs a command that adopts foreign nodes, a snapshot that lasts for hours, 450 GB of temporary files at full size, and a catch-up that ends. A crash loses the whole sort |
| Commit entries unchecked, and repair those of changed members afterwards | Rejected. A crash between the two leaves stale entries, which only history could identify |
| **Ordinary commits that check their members' TIDs** | Chosen. Writers already maintain an unfinished index, so an entry is right if its member is still at the version that was read. The check is a lookup in the primary's index, and needs no snapshot |

## Decisions

| Question | Chosen, and why |
|---|---|
| Sorting words | The servers' merges of sorted runs are the external sort. The client commits 4 MB of sorted puts at a time |
| Sorting the entries of trees | `EntrySorter`, with 16 MiB of heap and an unlinked file. A sorted batch falls into few leaves, which one commit splits into finished nodes. That is a load from the bottom up without a second way to make nodes |
| Resuming | Rounds of OIDs, whose end is the stored progress. A round may rewrite a whole tree, so each is four times the last, up to 4 million members. By calculation, 83 million then write the largest tree ten times, 15 GB, beside 240 GB of scanning. A crash loses a round |
| A conflict | The reply names the changed members. The batch is sent again without them, and they are reloaded 16 at a time. `run` would instead reserve all 4,096 members, and stall their editors. After three conflicts a batch is halved |
| Errors | A round only lowers its progress to the first member that fails. The serial batch that follows reports it, so the messages and the state after a failure did not change |
| The end of a build | A round that reaches the end of the members completes it, since later members are indexed by their writers. The old build chased new members, which would never end beside a bulk load |
| A client's puts | `PutBuffer` appends them encoded, and sorts once by radix. The `TreeMap` is built only if the transaction reads the map, so every writer of an uncached map gains, with no new API. A put and its encoding took 222 to 285 ns instead of 710 to 955 among 150,000; 112 instead of 152 among 242; and 84 instead of 65 among 3 |
| Unique keys | One `Keys` query for a batch. With cache admission off, `loadPaths` used to load whole leaves, which no cache kept |
| A load's indexes | In each commit. Loading first and building afterwards would read every member again, and leave the collection without queries and unique keys meanwhile |
| Resuming a load | By a unique key, with `insertAbsent`. Parallel commits save no prefix of the input, and ordering them would allow one in flight |
| Checking the result | `checkIndexes` took 27 s for 100,000 articles on one thread. It now divides the members, and each index at sampled keys |
| Dropping the old index | `DISCARD` deletes about 5,000 nodes a commit, unread. Removing 4,096 keys a commit would take longer than the build |

## Unique keys during a rebuild

A half-built index cannot tell that a key is free, so inserts were refused until the rebuild ended. The replaced index now stays, unwritten. It has every key that was
taken at the start, and the new one every key taken since. A hit in the old one counts only if that member still has the key. A second rebuild keeps both older maps.

This needs the old index to be exact. One of release 0.2 or 0.3 [may lack members](bugs/bug-55-index-bypassed.md), and one of another tokenizer has other keys, so those
still refuse new keys. Accepting them would save duplicates, at which the rebuild then stops.

## Measurements

`bench bulk` at 667a01e9, with the client and the servers on **four cores** of a busy host, which they saturate. The runs last 10 to 15 s, so the CPU times include
compilation. Rates are articles a second; the other figures are for one article.

| Servers, articles | Job | Rate | Client, µs | Servers, µs | Written, KB |
|---|---|---|---|---|---|
| 1, 100,000 | Load | 6,640, 6,850 | 274, 261 | 315, 310 | 40 |
| | Rebuild, with the drop | 9,894, 9,566 | 189, 188 | 184, 203 | 29 |
| 3, 50,000 | Load | 3,387 | 322 | 849 | 74 |
| | Rebuild, with the drop | 6,331 | 206 | 391 | 41 |

With `-Xmx256m` for the client and one server, the rates were 3,761 and 5,590. The gains include those of sorted runs, and were not measured without them.

On 32 quiet cores, bcc124bb ran once with 400,000 articles. One server loaded 12,449 a second and rebuilt 13,278; three on one disk, 9,253 and 11,455. **The aim of 20,000 is
missed.** The loads wrote 440 and 650 MB/s and used only 6 and 9 cores, so the disk probably sets them. That was not profiled, and the pacing of
[admission](commit-admission.md) is not ruled out.

The profiles on four cores show three limits. Apply is about a fifth of a server's CPU time, and 60% of it compresses and indexes the words for the runs' table.
A standalone server would write 0.6 to 0.8 GB/s at 20,000 a second, since it writes each word to the log, the table, a run and each merge, and all but the first
to the node mirror too. And the benchmark's generator, on the one thread that reads the stream, is a sixth of the client's time.

## What went wrong

- A server names any of the damaged objects of one load, so a build sometimes stopped at the second one. It now halves the load until it has an intact prefix.
- A first measurement of `PutBuffer` showed it slower than the `TreeMap` for 242 puts. It repeated one input, whose branches the CPU had learned.

## Checks

`BulkBuildTest` runs seeded writes and crashes before each commit of a build, and a real writer beside one of several rounds. `BulkFailoverTest` kills the primary in a load
and in a rebuild. The typed layer blocks, so the simulation covers only the commits' parts: large writes, explicit read checks, prefetch and parallel leaves.
