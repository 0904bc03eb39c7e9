# Running the tests concurrently

**Problem.** `.ci/run` of 0.3 took 783 to 903 s on 32 idle cores. Maven starts a module only after its dependencies' tests have passed, so
`replication`, `server`, `testkit`, `operations` and `cli` ran one after another, each behind its own Error Prone compilation. The
test classes took about 1,500 s together, most of it waiting for servers: 400 s in `operations`, 196 in `replication`, 183 in `testkit`.

| Option | Result |
|---|---|
| More Maven threads or forks | Keeps the chain of modules. Not tried |
| One JUnit launcher process for each class | About 280 JVM starts, which a machine with 2 cores pays in full, and our own summary of results. Not tried |
| Install the modules, then test each | Writes the user's local repository, and concurrent checkouts overwrite each other there. Not tried |
| **One compilation, then one Maven process for each module** | Chosen. A skipped `compile` phase lets each process find the other modules' classes |

Error Prone compiles a second time, into `target/analysis`, beside the tests, as it did before them in 0.3. The slow tests of
`replication` now run on simulated time, which took that module from 214 s to about 40.

**What failed.** The tests now see directories of classes instead of jars. A test of `tidemark classpath` depended on jar names, and
now runs the launcher. Under a load average of 85 the checks took 246 to 410 s.

## With the tests of 0.4

`.ci/run` had grown to 412 to 513 s on 32 idle cores. The figures below are from a host with a load average of 60 to 120, so only CPU times compare.
No test waited in a long fixed sleep: a server's start costs 2 s of CPU time, or 4 s with the optimizing compiler, and `operations` took 1,900 s on two cores.

| Change | Effect |
|---|---|
| The second Maven pass runs `package`, like `bin/build` | `test-compile` saw changed dependencies, and compiled every module again: 29 s became 6 s. `--quick` needs only one pass |
| Error Prone with the optimizing compiler and a parallel collector; the formatter as a check of its own | 393 s became 133 s, and 600 s of CPU time 514 s |
| Concurrent methods in `FormatFixturesTest`, `SimulationTest` and `DamagedNodeTest` | They took 399, 329 and 217 s on one thread each |
| Eight processes instead of six for `operations`, eight instead of four for Python, and ten checks at a time instead of eight | Not timed on idle cores |

| Rejected | Why |
|---|---|
| Concurrent methods in `SupersededServersTest` | Each takes 104 ports, and `FreePorts` reserves 128 for a JVM. A server lost its port |
| A class data archive for the tests' servers | 2.0 s of CPU time for a start became 1.3 s, or 1.65 s for the JDK's classes alone. It needs a class path of jars, for about a twentieth of the total |
| No optimizing compiler for the tests of `objects` | 271 s, against 145 s in an earlier run |
| The torture run beside the other checks | It would check fewer operations in its 30 s |

The checks assume that they have the cores that they see. A run that saw 30 and got 11 had seven tests fail, one of them by the port above.
Each check's log ends with its CPU time.
