# Blobs, undo, pack and copies for ZODB

## Problem

The storage of 0.3 had none of them, so no site with a blob could move, and zodbconvert, zodbupdate, zodbverify and zc.zodbdgc stopped at once.
[The manual](../docs/agent.md) has the rules. These are the reasons. Options without a figure were rejected by reasoning.

## Where the storage keeps its own state

An incremental copy needs the last copied serial, atomically with each transaction. A pack needs its time, and whether the database was ever mounted.

| Option | Result |
|---|---|
| The last commit's metadata | It expires with the change log. `lastTransaction` would then return the present, and zodbconvert would skip transactions silently |
| A header of the root object | Every copied transaction would rewrite the root, which may be large or absent |
| The import marker | The database is out of service while it exists |
| An allocated OID | Nothing would say which one, and the source may use it later |
| **One reserved OID** | Chosen. It needs one condition in the vote. The first ordinary commit writes it, so it conflicts with a concurrent copy |

## Blobs

| Question | Chosen | Rejected |
|---|---|---|
| How the bytes reach the agent | Through the socket | By path: a member of the socket's group could make the agent store its own private key, and read it back |
| Who owns an upload | The connection, until its commit ends. A merge reuses it; a new connection uploads again | A registry in the agent, which needs expiry and does not survive a restart either |
| A download that outlasts the worker's timeout | It runs in the background, and the worker asks again every 2 s | No timeout, which hides a stopped agent |
| Telling a blob's record from others | The old header with an impossible serial | A new magic number: among 300 million encrypted records of 0.3, one starts with given 4 bytes in 7% of databases |
| The OIDs of a copy's blobs | 2^28 above the source's, after a first pass has claimed the highest | The next free ones, which the source's later transactions use. A fixed distant range, which a site that has moved once already uses |
| Blobs in `import` | Before the marker | Under it, where the servers refuse uploads. After it, when applications would find blobs missing |

## Undo

The Java undo refuses after any later write, and in ZODB that includes the undo of the next commit. So the storage computes the writes by FileStorage's rules.
FileStorage compares blobs by their pickles, which are all equal, and so overwrites a later blob. Here the blob's OID is compared.

FileStorage also deletes a created object that a later transaction has linked. Refusing after any later link would also refuse after that link was removed,
and after a redo. The storage finds the commits that added such a reference, and checks whether their objects still have it. It searches before the vote, and then the few
commits up to the grant, whose lock keeps further ones out. It does so after every grant, since a lost vote is repeated ([bug 403](bugs/bug-403-checks-before-the-grant.md)).

## Pack

`trimHistory` needs the admin role, is held back by open snapshots, and would shorten what a backup can restore. Caches also keep old revisions that the servers have dropped.
So a pack records its time, below which the storage offers nothing, and leaves the space to the retention.

0.1 stored no reference lists, and `import --untransform` of 0.2 and 0.3 stored complete, empty ones if the wrapper's output was itself a pickle. Collecting by them would delete live
objects. Parsing every record in each pack would limit it to Python's speed, so only the first one does.

## Iterator

A start below the horizon could be refused, but then a site could cut back only within `history.retention`. The index keeps every deletion's TID, so the state at the horizon
can stand for all changes since the start. The horizon moves while a pin travels to the primary, so the iterator starts 5 s above it.

## Copies

One commit for each source transaction keeps the history, and is atomic with the position. Batching would have to drop revisions, since a catalog's objects recur in nearly every transaction.
`import` is the fast way, and sets the position, so that the two combine.

## Measured

`clients/python/benchmarks/time_maintenance.py`, one run on a busy host (load average 24), in seconds. 50,000 objects of 1 KB in 2,500 transactions, on one server.
The FileStorage is in the same process, and syncs no blob, so it is a floor and no peer.

| Job | FileStorage | Tidemark |
|---|---|---|
| `copyTransactionsFrom` | 2.9 | 20.0 |
| `iterator`; `record_iternext` | 0.2; 0.5 | 2.9; 2.9 |
| `undoLog`; undo of 1,000 objects | Under 0.001; 0.016 | 0.028; 0.12 |
| First pack; a pack that deletes all | 1.4; 0.4 | 2.8; 0.5 |
| A blob of 500 MB: commit; first read | 0.4; 0.1 | 2.8; 0.8 |
| 200 blobs of 100 KB: commit; first read | 0.06; 0.02 | 0.42; 0.43 |

Scans take 55 µs a record, which is about one request to the agent. Reads through shared memory would shorten them.

## What failed

- A split transaction was readable through the copying agent, whose cache held its own writes although the servers refused loads. Import commits now bypass the cache.
- After a pack, the iterator's first state still had the collected objects, since their deletion follows the pack's time.

## Independent test

A model-written test compared 500-step random sequences with a FileStorage: writes, blobs, undo of one or two transactions, packs, historical connections, and incremental copies into
a file and into a second cluster, also with a retention of 2 s. Another ran five writers that relink garbage beside a continuous pack and undo, while agents, workers and primaries were killed.
They and reading found bugs 400 to 409. In one sequence the FileStorage's own pack deleted a reachable object, so it is no oracle for packs. zodbconvert, zodbpack, zodbupdate,
zc.zodbdgc and zc.zlibstorage were read and not run, since neither conda-forge nor Debian has them.

The tests' time went to starting four JVMs for each of about 170 databases. A class data sharing archive cut one database's CPU time from 5.9 s to 4.0 s, and the serial collector to 3.6 s (two runs each).
