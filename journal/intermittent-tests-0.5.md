# A search for intermittent tests before release 0.5

**Problem.** CI had refused a build for a test that passed three times here. A model ran the suites on a host with a load average of 70 to 190,
and tried three ways to find such tests. The only change of the product that followed is the fix of bug 1452.

| Method | Runs | Found |
|---|---|---|
| Whole modules on shared CPUs, with four concurrent methods in a JVM | `operations` 3; `cli` and Python 2; every other module but `protocol` 1; `torture` with 25 random seeds | `AccessGuardsTest`, in both runs of `cli` |
| SIGSTOP of the tests' JVM or pytest workers for 1.3 or 1.5 s, every 2.5 to 4 s | One each of eleven suites | `SlowTransfersTest` |
| A poll of `ss` for listeners without a reservation of `FreePorts` | Beside the others, for an hour | Unreserved and evicted ports |

## `AccessGuardsTest` overloaded the server's handshakes

- **Symptom.** A permitted name's `status` was refused, long before its timeout of two minutes.
- **Cause.** The test started 49 probes at once. By design, a server closes a connection whose TLS handshake has waited 500 ms while 32 others are queued, and
  a bare `ControlClient` does not connect again. With the server's field arithmetic interpreted, both of two runs showed such closures, and one failed.
- **Fix.** Eight probes run at a time. With the same slow server, five runs had no such closure. The table and the timeouts are unchanged. It is also stricter,
  since a closure for overload had counted as a guard's refusal.

## Ports without a reservation

- `restore` and `init` give a server the peer port 100 above its client port. `AccessGuardsTest` started five servers on such ports without reserving them.
- Other tests reserved all 101 to 104 ports in between. That evicted most of the 128 reservations of their JVM, also those of concurrent tests.

No run failed from either. `FreePorts.findRangeWithPeerPorts` now reserves only the two short ranges, and the poll found no unreserved listener afterwards,
except the fixed ports of the format fixtures, which a lock file guards.

## `SlowTransfersTest` tolerated less than a second of stall

Its timeouts are 4 s, but its cases with 32 callers failed after much shorter pauses, also with the fix of bug 1450. The cause was
[bug 1452](bugs/bug-1452-transfers-that-take-turns.md): a request saw progress only at its own turn, every 2.5 s. These runs precede its fix:

| Pause of its JVM, every 12 s | Failed runs |
|---|---|
| 1 ms | 0 of 3 |
| 0.5 s | 1 of 3 |
| 1 s | 4 of 5 |
| 1.5 to 3 s | 8 of 8 |

With the fix, three runs with pauses of 1.2 or 1.4 s passed, and one of two with 2 s. The test is unchanged, and `bin/test` runs it alone after the other checks, which adds about a minute. That removes the contention of other checks, but not a pause of the whole host.
