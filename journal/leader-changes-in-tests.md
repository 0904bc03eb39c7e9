# Unplanned leader changes in the replication tests

- **Symptom.** On a busy host, `RejoinTest` once lost its leader during a membership change, and `SlowLeaderTest` once saw two elections
  instead of one.
- **Cause.** In the second run, a log write to the shared disk took 2.8 s, against an election timeout of 1 s. The tests assert which
  server leads, so they are wrong under a fault that they did not inject. The first run left no log; the same cause is a guess.
- **Fix.** Those tests keep their logs in `/dev/shm`, with unchanged assertions, timeouts and workloads. They inject slow disks through
  `WriteHook` and locks. `RandomFaultTest` and `ResourceLimitTest` still use the disk, as do the tests of whole servers.
  `FaultyCluster.changeMembers` also repeats a change that a leader change has interrupted.
