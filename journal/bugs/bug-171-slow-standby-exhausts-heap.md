# Bug 171: a slow standby exhausts the primary's heap

- **Found by** an independent model-written test of commits, on three servers with `-Xmx256m`.
- **How it showed.** One standby received replication at 100 Mbit/s, or was paused. Admitted commits of 68 objects of 525,000 bytes
  ended the primary with an `OutOfMemoryError`. G1's log showed 233 humongous regions after a full collection.
- **Cause.** `LogTail` kept 64 MiB for a lagging follower whatever the heap. The primary also held each large commit twice: as the
  vote, and as decoded from the log. G1 gives an array above half a region whole regions, which doubled those objects and the log's
  parts of 512 KiB. Repaired historical versions had a fixed 128 MiB too.
- **Fix.** The tail and the repaired versions are `HeapShare`s, and charge `ArrayPadding`. The primary's unwritten entries are limited
  to half the tail. `WritesDecoder` replaces each decoded envelope with the vote's if they are equal, so the existing charge of twice
  its length covers the padding. A follower still withholds acknowledgments at 48 MiB, for which it now counts evicted entries.
- **Failed first.** The bounded tail with the padding added to `VoteResources`' charges passed with one writer. With eight writers and a
  paused standby, the primary ended in one of five runs, probably because a second upload began when a lost connection released the
  first commit's permit. With shared envelopes instead, three of three such runs passed, and a full collection left at most 148 MiB.
- **Cost.** Below 3.2 GiB of heap, lagging followers and state machines read the log's files sooner, and a primary waits sooner for its own
  disk. The primary compares each staged envelope once. Throughput was not measured. The shares add up to 99% instead of 96%.
- **Tests.** `LogTailTest`, `RepairedHistoryTest`, `HeapShareTest`, `WritesEncoderTest` and
  `CommitAdmissionTest.primaryRetainsOneCopyOfEachStagedEnvelope`.
- **What remains** is [bug 172](bug-172-buffers-outside-budgets.md).
