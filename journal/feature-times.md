# Each feature on a small and a large input

## Problem

Most features had been timed through one interface, at one size, on the input that they were built with. That shows neither a time that grows faster than its
input, nor an interface that is much slower than another. [The programs](../experiments/feature-times/README.md) use new inputs, and check every result.

## Results

One run each, with the product of 89059482 before its last rebase, and a standalone server with `-Xmx1g`. The client and the server shared 3 or 4 cores of a host whose load average
was between 30 and 260. Cells are seconds: wall time (client CPU + server CPU). No JVM was warmed up: in a separate run of 50,000 inserts and 5,000 commits, compiler threads
took 11 of the server's 28 s. So the small input mostly measures compilation, and **a mildly superlinear step could hide behind it**.

There are 1,000 or 10,000 commits, the most edited member has about 75 or 600 versions, and the blob has 20 or 200 MB. `deleteAll` deletes half of the members,
each collection finds as many unreachable objects as there were members, and the steps from `usage` on see the remaining half and the blob.

| Interface | Step | 10,000 members | 100,000 |
|---|---|---|---|
| Command | status | 1.2 (1.9 + 0.26) | 1.4 (2.4 + 0.24) |
| Java | insertAll | 1.3 (3.3 + 1.8) | 6.3 (10 + 7.5) |
| Java | 1,000 lookups | 0.67 (1.5 + 0.48) | 1.1 (1.4 + 0.67) |
| Java | 1,000 queries | 0.70 (1.8 + 0.71) | 0.83 (1.3 + 0.85) |
| Java | commits | 4.7 (3.3 + 4.7) | 18 (9.8 + 17) |
| Java | listRevisions | 0.14 (0.06 + 0.25) | 0.58 (0.92 + 0.76) |
| Java | commits by label | 0.08 (0.04 + 0.15) | 0.12 (0.26 + 0.15) |
| Java | commits by OID | 0.03 (0.01 + 0.06) | 0.05 (0.10 + 0.09) |
| Command | changes --label | 1.8 (2.3 + 0.47) | 2.2 (3.9 + 1.6) |
| Command | changes --oid | 1.5 (2.3 + 0.17) | 1.9 (3.2 + 0.42) |
| Command | inspect | 2.1 (3.3 + 0.41) | 5.2 (6.0 + 3.0) |
| Command | inspect --key | 1.2 (2.4 + 0.09) | 2.6 (3.7 + 0.16) |
| Java | undo of the commits | 0.10 (0.20 + 0.07) | 0.90 (1.3 + 0.88) |
| Command | undo of the commits | 2.1 (3.6 + 0.85) | 3.0 (6.5 + 0.54) |
| Java | updateAll | 1.5 (2.3 + 1.4) | 5.0 (7.8 + 4.6) |
| Java | subscribe | 0.43 (0.61 + 0.57) | 1.7 (2.2 + 0.99) |
| Command | undo of updateAll | 4.0 (6.7 + 0.90) | 12 (19 + 3.5) |
| Java | blob upload | 0.20 (0.09 + 0.20) | 1.0 (0.80 + 1.2) |
| Java | blob download | 0.10 (0.12 + 0.11) | 0.38 (0.27 + 0.48) |
| Java | deleteAll | 0.63 (0.77 + 0.86) | 1.6 (2.4 + 3.1) |
| Java | collectGarbage | 0.54 (0.45 + 0.94) | 0.51 (0.06 + 1.2) |
| Command | gc | 1.3 (2.3 + 0.30) | 1.6 (1.9 + 0.57) |
| Command | usage | 1.4 (3.0 + 0.28) | 2.2 (2.8 + 0.96) |
| Command | verify | 1.7 (2.6 + 0.82) | 4.1 (2.9 + 2.1) |
| Command | backup | 2.0 (3.2 + 0.48) | 3.3 (7.4 + 1.7) |
| Command | export | 1.9 (2.5 + 0.68) | 3.4 (5.0 + 1.2) |
| Command | history trim | 7.8 (2.0 + 0.57) | 1.6 (2.2 + 0.10) |
| Command | restore | 1.8 (2.9 + 0.00) | 2.0 (3.4 + 0.00) |
| Command | import | 3.7 (5.1 + 2.4) | 7.6 (9.3 + 7.8) |

ZODB has 500 or 5,000 commits, and the same blob. The agent restarts with an empty cache before the iterator, and before the undo of the update.
FileStorage is in the same process, and shows only wall time. It and ZEO ran earlier, when the host was busier. ZEO's client keeps the blob that it has uploaded,
so its download transfers nothing.

| Step | Tidemark, 5,000 objects | 50,000 | ZEO, 5,000 | 50,000 | FileStorage |
|---|---|---|---|---|---|
| copyTransactionsFrom, in | 7.5 (6.0 + 5.0) | 33 (26 + 19) | 1.9 (0.51 + 0.68) | 15 (4.0 + 6.0) | 0.44; 5.7 |
| iterator | 1.9 (2.8 + 1.5) | 11 (14 + 5.6) | 5.1 (2.0 + 0.85) | 48 (15 + 5.6) | 0.03; 0.37 |
| copyTransactionsFrom, out | 1.3 (2.3 + 0.99) | 14 (13 + 4.8) | 7.5 (3.3 + 1.3) | 27 (14 + 4.5) | 0.46; 5.0 |
| commits | 3.3 (3.2 + 2.2) | 30 (16 + 12) | 2.5 (1.1 + 0.69) | 20 (8.3 + 5.0) | 0.70; 9.6 |
| history | 0.07 (0.06 + 0.05) | 0.62 (0.21 + 0.61) | 0.00 (0.00 + 0.00) | 0.01 (0.00 + 0.00) | 0.00; 0.01 |
| undoLog, newest 20 | 0.04 (0.06 + 0.03) | 0.07 (0.03 + 0.01) | 0.00 (0.00 + 0.00) | 0.01 (0.00 + 0.00) | 0.00; 0.00 |
| undoInfo by description | 0.03 (0.05 + 0.03) | 0.45 (0.31 + 0.18) | 0.01 (0.00 + 0.01) | 0.18 (0.01 + 0.09) | 0.01; 0.13 |
| undo of the commits | 0.70 (0.83 + 0.46) | 4.0 (3.1 + 1.5) | 0.67 (0.01 + 0.64) | 80 (0.06 + 70) | 0.69; 88 |
| update of all objects | 0.86 (1.0 + 0.28) | 9.2 (9.4 + 2.2) | 0.68 (0.44 + 0.15) | 22 (12 + 4.4) | 0.24; 2.4 |
| undo of that update | 1.8 (3.2 + 0.62) | 12 (13 + 3.2) | 0.16 (0.07 + 0.08) | 1.3 (0.53 + 0.55) | 0.08; 0.97 |
| blob upload | 0.45 (0.53 + 0.31) | 1.6 (1.5 + 2.4) | 0.06 (0.03 + 0.02) | 0.56 (0.18 + 0.14) | 0.02; 0.16 |
| blob download | 0.14 (0.15 + 0.11) | 0.55 (0.68 + 0.72) | 0.01 (0.01 + 0.00) | 0.03 (0.03 + 0.00) | 0.00; 0.03 |
| first pack | 1.1 (1.9 + 0.49) | 9.1 (11 + 1.6) | 0.21 (0.00 + 0.20) | 2.2 (0.00 + 1.8) | 0.23; 2.5 |
| second pack | 0.11 (0.13 + 0.13) | 0.18 (0.19 + 0.29) | 0.07 (0.00 + 0.05) | 0.48 (0.00 + 0.32) | 0.05; 0.68 |

No step's CPU time on Tidemark grew much faster than its input, and no result was wrong. FileStorage's undo of many transactions is quadratic, and so is ZEO's.

## Fixed

**ZODB's undo of many transactions** took 44 times as long as Java's for half as many commits. For each transaction it opened a connection to the agent, took the latest
snapshot, and asked for the horizon. Now the undos of one commit share a snapshot, which is replaced only for a transaction that is newer. A write that the snapshot lacks
conflicts in the vote, like one that follows the call of `undo`.

| Undone transactions | Before | After |
|---|---|---|
| 500 | 4.7 (2.9 + 2.3) | 0.70 (0.83 + 0.46) |
| 1,000 | 11 (5.2 + 4.7) | 1.5 (0.88 + 0.73) |
| 5,000 | 35 (16 + 9.3) | 4.0 (3.1 + 1.5) |

Only the middle pair ran at the same time. The later figures include the next change, which cannot help a transaction of one object.

**Old versions took one round trip each**, in the iterator and in an undo, because `PREFETCH` could fetch only current ones. It now takes a TID. The figures are packets on
the loopback interface of a private network namespace, with 4,000 objects and an empty cache.

| | Before | Both TIDs of an undo prefetched at once | One after the other (chosen) |
|---|---|---|---|
| Iterator, 7,637 records in 202 transactions | 7,849 | 2,080 | 2,093 |
| Undo of one update of all objects | 8,363 | 597 | 525 |

On loopback that gained little. With 10,000 objects the iterator went from 4.5 (5.2 + 2.6) to 5.5 (4.7 + 2.5), and the undo from 5.0 (6.0 + 2.1) to 4.2 (5.2 + 2.0), with both TIDs
prefetched at once. The wrong guess was that the small gain came from the second prefetch, which joins the first one's loads and then asks again for each object. It does, but those requests are pipelined.
The time goes to compilation, and to one request from Python to the agent for each version. The gain on a real network was not measured.

**`inspect` opened a control connection for each version.** With one for each object, 600 versions went from 9.9 (7.9 + 4.6) to 5.2 (6.0 + 3.0). The host was less busy in the
second run, so the CPU times are the better comparison. Each version still takes three round trips.

## Not fixed

| Gap | Cause | Tried |
|---|---|---|
| Every command takes 2 to 3 s of CPU here before it does any work | It loads 4,300 classes, and compiles | `usage` on an empty database took 2.9 s of CPU, 1.9 with `-XX:TieredStopAtLevel=1`, 1.6 with the serial collector too, and 2.3 with a class data sharing archive alone (one run each). The first two would probably slow long runs, and an archive needs a writable directory for each JDK |
| `copyTransactionsFrom` into Tidemark takes 4 times ZEO's CPU time | Probably its load of each written OID before the vote; not profiled | Nothing. `tidemark-zodb import` copies without history |
| ZODB's undo of one large transaction, and the first pack, take 4 to 9 times ZEO's wall time | Python handles each record, with one to three requests to the agent. ZEO does both inside its server | Nothing |
| ZODB's `history` takes about 2 ms for each revision, and ZEO's 0.03 | Two round trips for each revision, as in Java; ZEO has one for all | Nothing |
| `history trim` took 7.8 s once | Probably the closed Java client's snapshot, which stays for `history.pin_grace` | Nothing |
