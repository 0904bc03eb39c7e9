# The real store in the simulation

The simulation ran a map in place of the object store, and another in place of the change log. So the recovery of their files, patch chains,
compaction and exports never met elections, store copies and crashes together. The store called native file descriptors, the system
clock and its own threads.

| Option | Verdict |
|---|---|
| Move the store to `DiskFile` | It would lose reads that never block (`preadv2`) and early write-back, and an interrupt closes a channel. `StoreFile` has both implementations instead |
| Keep its threads, and synchronize them with the simulator | A seed would no longer repeat. In a deterministic `StoreEnvironment` the appender writes its chunks, and the owner steps the compactor |
| Use the real store in a share of the seeds | Unnecessary. 1,000 seeds took 212 s of CPU with it and 231 s without, on a busy host whose noise exceeds that difference |

At first, storage was half of the CPU time. Each checkpoint zeroed 2.5 MiB that it rarely used, each open allocated 16,384 objects, and
`MemoryDisk` summed all files at each write. The first two are now allocated on demand, also in production. With a node cache so small that apply
reads the store (`ApplyBenchmark DIRECTORY 10000 4 20`), a key took 29.2, 30.7 and 32.8 µs, against 30.6, 31.6 and 31.5 µs before.

- **A killed process may have a preempted task,** which must not touch the files of its successor. So a crash forks the disk, with its unsynced
  sectors, and the dead process keeps the original.
- **The map kept a random prefix of the unsynced commits,** while the real store opens exactly at its last sync. Random extra syncs keep the
  case of a store that is ahead of the checkpoint.
- **A halted disk stands for the end of the process.** Three of the first five violations, in 5,600 seeds, came from simulated code that
  survived it: an export, a checkpoint for a copy, and a failed node mirror. The other two closed the stores before the run's last check.

`ChangeLogPowerLossTest` found one defect. A process that was killed between creating the directory and syncing its parent left an
entry that no later start synced, so a power loss could drop the whole directory. Every open now syncs the parent.

The server's unit tests use the real stores too, so `MemoryChangeLog` is deleted, and `MemoryObjectStore` is only a model in the store's tests.

Not simulated: races between the store's own threads, which `SegmentObjectStoreTest` covers with real ones, and damage to its files.
