# Bug 1263: renders are slower at 5x than before the deltas in the log (open)

- **Found by:** a model's runs on 32 cores. No release has it.
- **Symptom:** At 5x of `vandel` on one machine, the render p99 is about twice that of c92ded15: 17.9 against 7.9 ms in the last pair.
- **Cause:** Not proven. [The measurements](../speed-0.5.md#the-slower-renders) exclude more round trips and too few event loops, and point to callers that park instead of reading their replies.
- **Test:** None; it is a latency on 32 cores.
