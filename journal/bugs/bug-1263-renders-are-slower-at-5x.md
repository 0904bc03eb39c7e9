# Bug 1263: renders are slower at 5x than before the speed work of 0.5 (open)

- **Found by:** a model's runs on 32 cores.
- **Symptom:** At 5x of `vandel` on one machine, the render p99 is about twice that of c92ded15: 17.9 against 7.9 ms in the last pair.
- **Cause:** Not proven. It was blamed on the deltas in the log, but [turning them off within one run](../long-runs-0.5.md#deltas-in-the-log-stay-on) gained nothing.
  [Earlier runs](../speed-0.5.md#the-slower-renders) exclude more round trips and too few event loops. Loads of chains remain a suspect, since the store makes its own deltas without the log's.
- **Decision:** The deltas stay on. Without them the servers write 4.4 KB more for each transaction.
- **Test:** `known-bugs/cases/renders_are_slow_at_5x.sh`, which needs 32 idle cores. Its command produced the figure above; the script itself has run only as far as its check of the CPUs.
