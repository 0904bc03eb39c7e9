# Assumptions and defaults

The durability and consistency paths were read by a model that had written none of them, against the
sources of MicroRaft 0.9 and of Netty 4.2.21's buffers and channels. The caveats in `docs/` were then
reread. Linux's error reporting was checked against the description of its `errseq` change in 4.17.
The other Linux and JDK rows rest on their known contracts and were not compared with their sources.

## Findings, worst first

"Reproduced" means that the fault was observed before the fix; the others
were found by reading.

| Fault | Fix | Test |
|---|---|---|
| With four or six voters, a saved commit could be lost (below). Commits on two of four reproduced | Acknowledgments reach the library only as far as a majority has made them. A leader without a majority steps down | `RejoinTest` |
| A backup copied a damaged record unnoticed, and a restore gave it to every server | The base is verified, and the next server is used if it is damaged | `BackupTest` |
| One admitted 256 MiB commit ended two of three servers with 1,200 MiB heaps. Reproduced | Parts are encoded and decoded one at a time: two copies on the primary instead of five | `WritesEncoderTest` (format only) |
| 40 clients that loaded 64 MiB objects ended a server with a 2 GiB heap. Reproduced | Large replies take turns within 256 MiB | `LargeObjectsTest` |
| A commit at both limits never succeeded through a standby. Reproduced | The encoder's buffer is no longer grown, which was quadratic | `FrameCodecTest` |
| A follower whose disk lagged behind the commits never purged its log. Reproduced | Segment headers get the commit point of the last write | `DurableLogTest` |
| `backup` and `export` ran out of heap on many large objects, in every later run too. Reproduced | Large commits are read in turn; export batches follow the sizes seen | `SmallHeapTest` |
| After a suspend of the machine, a client began transactions under its old lease. This was a documented caveat | `begin` compares the wall clock with the monotonic one, and the client verifies again | `LeaseTest` |
| A call on a closed client waited forever once its event loop had ended | Callers then run their own tasks, which fail | `TransactionTest` |
| `restore` failed while `backup --follow` ran, which deletes the increment that it extends | The restore switches to the longer increment | `BackupTest` |
| A failed change log sync during an export did not stop the server, and the next one could succeed | A failed sync fails all later ones, and so the next checkpoint | `FileChangeLogTest` |
| A commit above 128 MiB made the servers refuse all others meanwhile | It is counted apart | `ServerCoreTest` |

### Half of the voters is no quorum

`RaftState.logReplicationQuorumSize` returns a majority minus one for four or more voters, if their
number is even and that server knows of no pending change. That is sound for a fixed membership. It
is not sound with changes of one member, whose proof needs majorities of both memberships to overlap:

1. A leads A, B, C, D. It appends the removal of D, and is cut off before sending it.
2. B, C and D elect B. B commits an entry on B and D, and acknowledges it.
3. C never got that entry. A's membership is A, B, C, so C's vote elects A, which overwrites it.

`member replace` takes every cluster of three through this state. The docs stated the smaller quorum
as a harmless fact. The whole sequence was derived from the source, not run; the test checks step 2.
`RaftState` is final, so the quorum cannot be overridden, and the acknowledgments are capped instead.

### A first fix that was wrong

The closed client first ran tasks on the caller's thread from `close()` on. The simulation reported a
P5 violation at once, because a load then completed, as a failure, within the call. The check stayed as
it was; the session now leaves its scheduler only just before that scheduler ends.

## Assumptions about Linux and the C library

| Assumption | What is true | Fix | Checked |
|---|---|---|---|
| `pread` checks the disk | The page cache answers it, so the scrubber never saw damage under a cached record | The scrubber reads with `O_DIRECT` ([lost-files.md](lost-files.md)) | `SegmentObjectStoreTest`, `RepairingStoreTest` |
| Damage shows as a wrong checksum | A bad sector gives `EIO`, and a file system's own checksum `EBADMSG` or `EUCLEAN` | These end a read early, which every caller treats as damage. Compaction skips the block, and never copies zeros in its place, since the error may pass | `NativeFileTest`; a load with injected `EIO` |
| `flock` on a directory excludes other hosts | NFS keeps it local | An archive also locks a regular file, as the log always did. A restore and `cluster` need no more: they end in a rename or in servers that lock their logs | Not on NFS |
| A failed `flock` means "in use" | Only `EWOULDBLOCK` does | Other errors are reported with their text | By reading |
| Memory gets huge pages only on request | With `always`, an isolated OID cost 2 MiB | Sparse index pages get `MADV_NOHUGEPAGE` | By reading |
| A full disk gives `ENOSPC` and shows in `statfs` | A quota gives `EDQUOT` and may not show | Writes wait on both, and a waiting write counts as no free space | `NativeFileTest`, without a real quota |
| `close` is repeated after `EINTR` | Linux has freed the descriptor, and another thread may own it | `close` is called once | By reading |
| Every C library has `preadv2` | musl has it since 1.2.5 | It is optional; without it every load goes to a load thread | Not on musl |
| Paths are UTF-8 | The JDK uses the locale's charset | Native calls use the same | A server in an ISO-8859-1 locale |
| An envelope with a right checksum can be read | A faulty client can checksum malformed compressed data, which then failed every backup and `verify` | A vote expands each envelope once and refuses such an object; `verify` counts a stored one as damaged | `RequestChecksTest` |

## The stated limits

Three server processes and the clients shared one 8-core VM and its disk, with default settings
apart from the heap. Each commit of random bytes went through one standby and was compared on the
other, where a second client committed every 5 ms. Cells give the commit's seconds and, in
parentheses, that client's longest commit. One run each.

| Commit | Before, 8 GiB (default) | Before, 1,200 MiB | After, 8 GiB | After, 2 GiB | After, 1,200 MiB |
|---|---|---|---|---|---|
| 1 x 64 MiB | 3.6 (1.0) | 1.5 (0.5) | 1.0 (0.1) | 1.0 (0.2) | 1.0 (0.1) |
| 4 x 64 MiB | 9.4 (4.9) | 2.9 (1.7) | 2.7 (0.2) | 7.5 (1.9) | 2.7 (0.4) |
| 512 x 512 KiB | 4.2 (2.8) | two servers end | 2.0 (0.9) | 3.1 (1.2) | 2.7 (1.0) |
| 1 million x 16 B | 4.0 (1.6) | 4.4 (2.0) | 4.2 (0.8) | 4.8 (1.7) | 4.0 (1.3) |
| 1 million x 268 B | outcome unknown | not saved | 7.8 (1.5) | 8.4 (1.8) | 6.8 (1.3) |

Before the oversized commit was counted apart, the second client's longest commit was 1.4 to 4.4 s in
the last four rows. In the final 8 GiB run, the primary changed during the commit of a million small
objects, which was saved nevertheless; the cause was not investigated. In the 2 GiB run a standby once
sent its client away for a moment. That run's data then passed `backup` (base and increment),
`export`, `verify` after `kill -9` of all servers, `restore` and `import`, each with a 2 GiB heap.

## Assumptions that hold

| Assumption | Checked in |
|---|---|
| The library acknowledges entries after `flush`, which here does not wait; `Acknowledger` reports only durable ones | `AppendEntriesRequestHandler` |
| The leader counts itself only through `flushedLogIndex`. `FlushTask` runs directly only for a sole voter, whose `flush` waits | `findQuorumMatchIndex`, `toSingletonLeader` |
| Term and vote are persisted before a vote is sent; `saveVote` first waits for the entries | `RaftState.grantVote`, `VoteRequestHandler` |
| Only entries of the current term commit by counting, and a membership change waits for one | `tryAdvanceCommitIndex`, `canReplicateNewOperation` |
| A repeated vote request is granted without comparing logs, and an append below the commit index is acknowledged unchecked. `Elections` and `checkHistory` guard both | The two request handlers |
| The library swallows exceptions of handlers and of the transport, so `LibraryStore` stops the server itself | `RaftNodeImpl.handle`, `send` |
| A write with a void promise reports its failure to `exceptionCaught`, which closes the connection | `VoidChannelPromise` |
| Chunks fill a channel to 320 KiB, below the 384 KiB at which the ordered stream stops | `ChannelOutboundBuffer` |
| A new descriptor's `fsync` reports an earlier write error once, if the inode stayed in memory. The change log relies on that; a loss beyond it fails a checksum and gives "unknown", never "not saved" | Linux 4.17 `errseq`; `ChangeSegments` |
| Every short read or write is continued. A file is synced before the manifest or rename that names it, and then its directory | `DurableFiles`, `NativeFile`, `Manifest`, `SegmentFiles` |
| Pages that a failed `fsync` left in the cache are never trusted: the store opens at its manifest, and the log bypasses the cache where it can | `Manifest`, `Blocks` |
| A reused file's old records are refused: by salt in the log, by OID and TID in the store, by seed in the cache | `LogReader`, `VersionReader`, `RecordHeader` |
| A file that an export links to is never reused or truncated: linking, trimming and the link count are under one lock | `Checkpointer`, `SpareFiles` |
| The checkpoint's state is read before both syncs, and the log is purged only after it is written | `Maintenance` |
| Every refusal of a finish precedes its entry or follows its fence; all other breaks give "unknown" | `Votes`, `Proposer`, `PrimaryLink`, `CommitOperation` |
| The index publishes an address before its TID, the cache closes ranges before the watermark, and both ring buffers are validated after the copy | `IndexPage`, `Watermark`, `SegmentWriter`, `RecordLog` |

## The reply budget and old versions

The budget charged the size that the index holds, which is the current version's. Twenty readers of a 64 MiB version
of an object that had since shrunk to one byte ended a server with a 512 MiB heap (`LargeObjectsTest`). A load before
its index page was in memory was not charged either.

| Option | Verdict |
|---|---|
| Charge 64 MiB for every old version | Four readers of a hot node's previous version would block all others |
| Keep each object's largest retained size in the index | No spare bits in its 16 bytes |
| Walk the headers on the event loop | May wait for the disk |
| Measure on the load thread, and return to the loop for memory if the version is large | Chosen |

A load on the event loop now refuses anything above 64 KiB, which also saves the resident path an index lookup. A
large load pays one more hand-off, an old one a second walk of the headers, and a current one no further disk read.
One estimate can still be low: the index publishes an address before its TID, so a load between those two stores is
charged the next version's size.

## Starting, and monitoring

After a power failure every voter is needed, so whatever keeps one down is an outage.

| Assumed | In fact | Now |
|---|---|---|
| An unknown own host name is a wrong configuration | DNS may return later than the server, and the unit never restarts exit code 2 | The server waits and logs each attempt. A port in use still exits with 6, since a second server on it must not wait silently |
| `Restart=on-failure` keeps restarting | systemd gives up after five starts in 10 s | `StartLimitIntervalSec=0` |
| `RequiresMountsFor` on the state directory covers the data volume | It covers a path's parents, not mounts below it | The unit names the data directory |
| Whoever writes a key also reads it | Root renews certificates for the service's user | A replaced file keeps its owner, group and permissions |
| The server owns its data directory | A container's volume belongs to root and is writable by a group | Only an own directory is restricted; the files are private either way |
| An alert on `sum(tidemark_primary)` fires when all servers are down | The sum of no series is no series | `absent` and `up` |
| Exit code 3 means unreachable | `ExitOnOutOfMemoryError` also exits with 3, and that is not configurable | Documented. `CrashOnOutOfMemoryError` would write a core file of the heap's size |

## What remains

- A commit is applied as a whole, so the others wait for the largest one (see the table).
- A server with less than about 1.1 GiB of heap refuses the largest commit, and the client reports only
  that it was not saved.
- A last log record that has lost more than its parity covers passes for a torn write after a reboot ([torn-writes.md](torn-writes.md)).
- An open transaction may read its snapshot for one tick (100 ms) after a suspend. A pause of a virtual
  machine that stops both clocks cannot be detected.
- `import` holds up to `--concurrency` objects of any size at once.
