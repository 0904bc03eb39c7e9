# Bug 1121: in the simulation, one load can exceed the whole pool of buffers

- **Found by:** a model's runs of random simulation seeds, at a010cc68: 204982492521393 and 204982492523617, or 2 of 4,853.
- **Symptom:** No progress, and no loss or wrong answer. Each server closes a client's connection at a load of 12 or more objects, and the client repeats that load.
- **Cause:** Since [deltas in the log](../log-deltas.md), simulated objects can have 300 to 900 bytes. With the simulator's smallest pool, 4 KiB, one connection's disk reads
  then exceed the pool. In 700 seeds that forced disk reads, that pool stalled 4 times with such objects and never without. A pool of 32 KiB never stalled.
- **Fix:** A connection's reads are charged only when they are complete, so three kinds of them could fill the pool together. Each now has a bound. Small disk reads, and the parts of large versions, each take at most
  a quarter of the pool. Versions that can only be loaded whole (patches above a frame, and repairs) are loaded one at a time, and only while the connection is writable. With real frames and heaps only the last bound applies.
- **Failed first:** The last bound alone ended both stalls, but one seed still had 1,509 closed connections. Smaller replies of resident objects changed nothing. With all bounds, both seeds have none.
- **Cost:** One connection loads the versions that cannot be read in parts one at a time. Not timed.
- **Tests:** Both seeds at a010cc68, with and without the change; they do not repeat on other code. `LargeLoadTest.wholeLoadsOfOneConnectionWaitUntilItsEarlierRepliesCanLeave`.
