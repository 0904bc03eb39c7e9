# Bug 1121: in the simulation, one load can exceed the whole pool of buffers (open)

- **Found by:** a model's runs of random simulation seeds, at a010cc68: 204982492521393 and 204982492523617, or 2 of 4,853.
- **Symptom:** No progress, and no loss or wrong answer. Each server closes a client's connection at a load of 12 or more objects, and the client repeats that load.
- **Cause:** Since [deltas in the log](../log-deltas.md), simulated objects can have 300 to 900 bytes. With the simulator's smallest pool, 4 KiB, one connection's disk reads
  then exceed the pool. In 700 seeds that forced disk reads, that pool stalled 4 times with such objects and never without. A pool of 32 KiB never stalled.
- **Real servers:** Not tested. Their pool is 9% of the heap, or 23 MB of 256 MiB, against 16 reads of 64 KiB.
- **Not done:** Drawing no such objects with that pool would hide the case. A fix bounds one connection's reads by the pool.
- **Test:** None. The fixed seeds of `SimulationTest` pass, but a change of the logic redraws them.
