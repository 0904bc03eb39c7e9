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
