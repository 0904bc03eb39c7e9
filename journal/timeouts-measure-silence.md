# Timeouts measure silence

## Problem

Fixed timeouts ended work that made progress (bugs [824](bugs/bug-824-backup-on-a-limited-link.md),
[1027](bugs/bug-1027-uploads-on-a-slow-link.md), [766](bugs/bug-766-upload-fails-before-retry-timeout.md) and
[862](bugs/bug-862-long-summary.md)), and unrelated traffic kept a dead connection open ([864](bugs/bug-864-one-way-stall.md)).

## Rule

A timeout starts again when bytes of the awaited request move, or bytes of an earlier request for which it waits. Earlier requests are
finite, so every call ends. Invalidations are no progress, and a later request is only if it may have overtaken the awaited one, or takes
turns with it (bug [1452](bugs/bug-1452-transfers-that-take-turns.md)).

| Waiter | Its progress |
|---|---|
| A read (`ReadOperation`) | A part of its own or an earlier reply, or a chunk of a long reply that was requested within its first timeout |
| A control request (`ControlClient`) | A part of its own or an earlier reply, or a chunk or `Loaded` part of a reply that was requested before a timeout had passed since its own start or last part |
| A commit, vote or reservation (`LockWaits`) | Its unsent bytes, with those before them, have fallen, or a later transfer has sent a chunk while it awaited its turn. Credit bounds what leaves without arriving |
| A connection (`Heartbeat`) | A pong, or an answer of the server's transport |

Two limits by size remain on purpose. `RemoteRepairSource` gives up on a peer below 512 KiB/s, because loads wait for the repair and another
peer may be faster. `RemoteVersionSource` allows for the silent time in which the source throttles one large record. An export still
expires after five minutes without a request; a backup renews it from a timer, and a store copy with each chunk.

## The generic test

`SlowTransfersTest` generates 38 cases from nine kinds of transfer, the number of callers (1, 32, 512) and a fault. Each moves 16 MiB through
a proxy, with timeouts of 4 s, while another client commits. At a rate that makes it last 40 s, it must complete without sending half as much again. If
either direction stops, it must fail, and the client must recover once new connections work. The cases run at once, in about 50 s.

To run it on release 0.4, extract 0a9530cc with `git archive`, copy `SlowTransfersTest.java` and `LimitedLink.java` into the same directory
of its `operations` module, and run that test. There 18 cases fail:

| Cases | Bug |
|---|---|
| 4: a backup, and control loads | 824 |
| 9: commits, two-phase commits and blob uploads | 1027 |
| 5: no recovery after the requests have stalled | 864 |

One of the first 20 runs with the fixes failed, in a download by 32 callers, on a host with a load average of about 70. By reading, a server
whose load threads finish out of order queues a reply behind later ones, which then did not count as progress. The rule for overtaking
requests followed from that; `ReadSchedulerTest.loadWaitsForALongReplyThatHasOvertakenIt` fails without it.

With only the fix of 824, the other 14 failed. The test has no store copy, repair or catch-up, which need several servers or a prepared cache;
`FirstCatchUpTest` covers the last.

## Cost

A commit allocates one more field, and looks its request up in the send queue, which is usually empty. A control request updates the open
requests of its connection for each chunk and `Loaded` part. A healthy client sends nothing more.
