# ZODB reads from shared memory

## Problem

A cached `load` took 30 µs against ZEO's 4, and an empty transaction 100 against 13. A load was six system calls, and a bare `send` and `recv` took as long,
so tuning Python could gain nothing. A transaction sent two `BEGIN`s and a `RELEASE`. Rates divided by ZEO's, for 1 and 8 processes:
cached read 0.17 and 0.27, a BTrees search 0.28 and 0.49, an empty transaction 0.09 and 0.14. The target was a `load` in half of ZEO's time, without native code.

## Where the records are

An earlier prototype over a static table, in µs of worker CPU time:

| | `load` | Activation | Empty transaction |
|---|---|---|---|
| ZEO | 4.2 | 15 | 13 |
| Socket | 28 | 28 | 100 |
| C, mapping | 0.7 | 9 | 10 |
| C, `pread` | 1.8 | 10 | 11 |
| Python, mapping with a checksum | 3.2 | 12 | 10 |
| A `dict`, as a bound | 0.2 | 10 | 12 |

It concluded that only C halves ZEO's time. That was wrong: Python's time went to work that the writer can do, or that a layout can make unnecessary.
Lookups of 10,000 records of 1 KiB in random order, three runs on a busy host, where ZEO's `load` took 7 to 10 µs:

| Option | Worker CPU, µs | Verdict |
|---|---|---|
| The socket | 14.2 to 16.3, plus the agent's | |
| The client's own cache files | Not built | Entries may be compressed, and the format belongs to the Java client |
| A `dict` in each process, with a lease check | 0.8 to 1.0, without eviction or invalidation | Memory for each process, and a new worker starts cold. Installs and invalidations would be written twice |
| A table, and Python computes the serial | 3.6 to 4.3 | The serial misses its cache once objects come from many commits |
| A table with a CRC of each record | 2.0 to 2.2 | Doubles the time |
| **A table of immutable entries with ready serials** | 1.1, 1.1, and 2.2 in the first pass | Chosen |

Entries never change, and a position in the circular log never repeats. So one comparison after the copy, with the lowest valid position, detects an overwrite.
An invalidation clears a slot, which is one aligned word. The table therefore has only current revisions, and a transaction that is older than a change uses the socket for that object.
Python has no fence. On a processor that reorders loads, the entry's address depends on the slot, and the agent evicts at least 1/32 of the log ahead of its writes. Only x86-64 was tested.

A load at an old snapshot may finish after its object's invalidation. The agent keeps the last change's TID for each of 262,139 hash buckets, and adds a record only if its snapshot is not older.

Eviction is first in, first out, since workers cannot write. A popular record costs one request for each turn of the log, which also tells the disk cache that it is in use.

## The lease

| Option | Against |
|---|---|
| The agent publishes its lease's deadline | A killed agent's workers read for up to 3 s, while a successor serves commits. It needs a hook in the client, and one clock in all containers |
| The same, with a robust mutex | Native code |
| A short deadline that a timer renews | An idle agent wakes hundreds of times a second |
| **Each reply grants 5 ms, counted by the worker from its request** | One request in 5 ms for each busy connection, about 1% |

At first the grant was the only rule, so that a kill, a pause and a lost lease were one case. **That weakened P5:** a worker read for up to 5 ms after the agent's death or disconnection,
while another was already refused. Two words now end a grant at once. The client's scheduler changes one when it revokes the lease. The other is a robust mutex, which Linux marks
before it closes a dead process's sockets; we had been wrong that it needs native code, since Java calls the C library and Python only compares a word. A `poll` of the socket for each load would have added a system call.
The two comparisons are below the noise: in nine alternated passes on a busy host, a `load` took 1.9 to 2.4 µs without them and 1.6 to 2.9 with them, and ZEO's 5.5 to 8.8.

The grant remains for a pause and for a lease that expires. The worker's clock counts a suspend. The lease ends 9% early for a slew of 8.3%, which leaves 23 ms for the grant.
A later agent continues an open snapshot, so its replies must grant nothing for the old table: the greeting now has the agent's ID.

## Starting a transaction

A worker keeps its snapshot while the published watermark equals it. The agent publishes before every reply, so a commit that one worker has saved is in the next transaction of every other, as before.
The first version skipped the check for a newly mounted database, on the guess that a real `BEGIN` follows within 5 ms. Loads renew the grant, so it need not.

`RELEASE` is omitted when ZODB starts the next transaction at once. After `close` or an explicit transaction it is sent, and the next start sends `PIN`, which has no reply.
These two writes are why opening and closing a connection still takes twice ZEO's time. Pins in a file that workers write would remove them, but the agent
would have to close a connection's snapshot from another thread. That was not built, nor was a shared list of changes: after any commit, a transaction starts with one request.

## Where the files are

Java cannot pass a descriptor through a socket, so the table needs a path. `/dev/shm` has 64 MiB in a container and is not shared with others. The socket's directory
is the one place that the agent can write and that its workers see. Only the index is allocated at the start and mapped by the agent; the log is written with `pwrite`, so a full file system is an exception and not a `SIGBUS`.

Blobs were in the cache directory's sibling `.blobs`. An agent then failed to start where 0.3 had served: if it could not write the parent, or after root had run it once.
Beside the socket, 4 GiB of blobs would fill `/run`. They are now in a subdirectory of the cache directory for each user, and an unusable default fails only blobs.

## Results

At ddea02b6, on 4 of 32 cores of a host with a load of about 100, with one durable server each. Records have 1 KiB. Each cell is the range of three alternating runs.
`time_reads.py --seconds 0.4`, in µs of wall time:

| Job | ZEO, 4,000 objects | Tidemark | ZEO, 40,000 | Tidemark |
|---|---|---|---|---|
| `load` | 6.4-7.1 | 1.7-2.6 | 10.0-10.6 | 3.5-3.9 |
| Activation | 30-34 | 20-25 | 33-38 | 25-26 |
| Search, cached records | 134-149 | 124-134 | 205-244 | 204-229 |
| Search, objects in memory | 22-23 | 20-21 | 20-22 | 16-19 |
| Empty transaction | 16-22 | 14-20 | 17-19 | 16-17 |
| Open and close | 11-12 | 22-24 | 12-14 | 22-25 |

With `--commit-rate 200`, the first column's `load` took 9.7-10.0 against 2.6-2.7, and its empty transaction 20-23 against 18-20.
The jobs of `compare_zeo.py --clients 1 --seconds 1`, per second:

| Job | ZEO, 4,000 objects | Before | After | ZEO, 40,000 | After |
|---|---|---|---|---|---|
| Add | 243-371 | 93-162 | 65-247 | 203-291 | 92-195 |
| Update | 181-382 | 120-168 | 74-318 | 201-330 | 100-212 |
| Cold read | 2,453-3,179 | 9,966-11,816 | 7,151-13,026 | 1,972-3,002 | 9,873-15,664 |
| Warm read | 29,121-35,459 | 11,797-12,672 | 29,875-41,833 | 23,798-35,878 | 35,618-41,565 |

One writer was slower than on ZEO, before and after. Those runs time a JVM's first seconds on a shared disk, and the cause was not isolated. What the table's write costs a cold read is below this noise.

## Planted bugs

`test_shared_records_stress.py` races commits, evictions from a table of 64 KiB, and kills of the agent with checked reads of forked workers.

| Planted | Found by |
|---|---|
| No overwrite check | The stress test, whose readers sometimes pause inside a read. This one runs in CI |
| No check of the start TID | The stress test |
| The agent adds a record that changed after its snapshot | The stress test |
| A later agent's reply grants reads of the old table | Not the stress test, in one run with two kills; `test_later_agent_grants_no_read_of_the_old_table` finds it |
