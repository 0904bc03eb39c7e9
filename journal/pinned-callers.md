# Virtual threads are pinned while they run a session

## Problem

A caller runs its session's tasks itself, under a lock that nobody waits for ([caller-reads.md](caller-reads.md)). A virtual
thread that met a contended monitor under that lock was unmounted, and queued behind the application's computations. Every
timer needs the lock, so no call of that client returned or timed out ([bug 860](bugs/bug-860-busy-carriers.md)).

A second mechanism has the same effect. A monitor or a `ReentrantLock` wakes one waiter. If that is a virtual thread without a
carrier, a platform thread behind it stays parked although the lock is free, and that thread may be the event loop.

## Options

| Option | Result |
|---|---|
| Remove every monitor under the lock | Not built. The set is open: TLS, the logger, the executors of the cache, class loading, and the stages of futures |
| Virtual threads hand their tasks to the event loop | Not built again. That was the design before callers read their replies: 151 to 192 µs of CPU time for a miss instead of 81 to 90, and a render p99 of 125 ms instead of 31 at 6x |
| Each waiter enforces its own deadline | Not built. Calls would throw, but the client would still serve nothing |
| `Continuation.pin` | It needs `--add-exports` in every application |
| **Run the tasks in an upcall** | Chosen. The JVM does not unmount a thread with a native frame on its stack |

`CarrierPinning` calls its own upcall stub, so it needs no native library. The state that the scheduler shares with callers
(`ReadReporter`, `OidPool`, `ParkedThreads`, `RetryDetector`) has a `SpinLock`, which has no queue.

An exception that leaves an upcall ends the JVM, which needed four precautions:

- The stack is probed first. Without the probe, `BusyCarriersTest` ends its JVM with exit code 134.
- The method handles are called 256 times at the start, because the JDK generates code at the 128th call.
- The task is called through a handle that the compiler cannot inline. A deoptimization that cannot allocate its
  scalar-replaced objects discards the whole compiled frame, with its handlers. This and the previous point are from
  knowledge of the JDK; no crash was seen without them.
- Without the heap or the stack for a pin, the task runs unpinned.

## One carrier is never pinned

The first version pinned without a limit. A pinned thread that waited for the logger's lock, behind an unmounted virtual thread, then
kept the carrier that this thread needed ([bug 1320](bugs/bug-1320-pinned-last-carrier.md)).

| Option | Result |
|---|---|
| Pass log messages to a platform thread | Not built. It covers one kind of lock, and every new log call would have to follow it |
| Run unpinned on the last carrier | Not built. It restores bug 860 |
| **Pin at most all carriers but one** | Chosen. A caller beyond the limit queues its task for the lock's holder or the event loop, and parks for its reply |

Such a caller wakes the event loop while it is not pinned, so `EpollPoller.wakeUp` has a `SpinLock` instead of a monitor.

## Cost

A pin takes 0.32 µs, and a miss or a commit needs two. The first `connect()` of a JVM takes 18 ms more. Platform threads pay nothing else.
`experiments/client-costs` with a virtual thread on three CPUs of a busy host, alternately, shows no difference beyond its noise:

| CPU time, µs | bc565ad8 | Pinned |
|---|---|---|
| Miss | 22.2, 18.3, 25.6 | 20.8, 35.5, 28.6 |
| Hit | 0.4, 0.4, 0.7 | 0.4, 0.7, 0.6 |
| Commit | 134, 112, 226 | 150, 252, 205 |

With one carrier, every request passes to the event loop. The same experiment with `-Djdk.virtualThreadScheduler.parallelism`:

| CPU time, µs | bc565ad8, one carrier | Limited pins, one carrier | Limited pins, three carriers |
|---|---|---|---|
| Miss | 29.2, 29.1, 28.1 | 36.7, 36.5, 29.8 | 19.0, 20.0, 19.6 |
| Commit | 219, 177, 115 | 222, 148, 228 | 202, 222, 224 |

## What remains

Locks outside the client can still have an unmounted waiter in front: that of the application's logger, when the session logs a
disconnection, and the bins of a `ConcurrentHashMap`, such as that of `SnapshotPins`. That needs three threads at one lock at
the moment at which all carriers become busy, which a test arranges ([bug 1421](bugs/bug-1421-logger-blocks-client.md)). It lasts until a carrier is free.

The limit counts the pins of one copy of the library, against the parallelism that the system properties give. It does not see a
second copy in another class loader, the application's own pins, or a later `VirtualThreadSchedulerMXBean.setParallelism`
([bug 1422](bugs/bug-1422-lowered-parallelism.md)).

## Full heaps

Four virtual threads loaded and committed in a heap of 48 MiB, which was exhausted over 200 times in ten JVMs with the pin. None crashed. Calls
sometimes waited for several seconds afterwards, as they do on bc565ad8.
