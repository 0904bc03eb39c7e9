# Bug 25: an admitted commit exhausts the servers' heaps

**Found by** independent model-written tests of commits, objects and storage, with `-Xmx256m`.

**How it showed.** Puts that split every leaf of a map ended all servers, and again at each replay. So did 280,000 new
counters. An object with 30 million references ended each primary in turn. A new primary admitted 240 MiB while the
member with the small heap was down.

**Cause.** Admission charged the request, and separately `maxNodeBytes` for each leaf. Apply held each changed leaf three
times: the old node, the new ones with their offsets, and the envelopes. Nothing was charged for a map's locks, for
siblings or for inner nodes. The check of a reference list built a `long[]` of it. Heap sizes lived in one primary's memory.

**Fix.**
- Apply holds only the new entries of its nodes. The cache evicts during a commit, and a leaf that is read again gets the
  commit's patch back. Each envelope is encoded when the store takes it.
- `CommitCost` is one estimate for the heap and the disk. `UpdateEstimate` reads the stored nodes, so a handle with a
  smaller `maxNodeBytes` does not lower it. Small commits skip that by a generous bound.
- Large commits must also fit the budget together; one that does not is retried.
- Reference lists are decoded on demand, in the vote's checks and for read-ahead.
- The log and the checkpoint record each member's heap, in forms that version 0.2 ignores.

**Rejected without a try.** Charging each leaf three to five times refuses commits that the manual allows, and does nothing for
a commit that is already logged. Now three clusters that version 0.2 had ended with such commits started again with the same heap.

**Cost.**
- Operations and leaves share one limit. At 256 MiB, a commit may put about 730,000 keys of four bytes; 1,140,000 used to
  be admitted, and fit an idle server. It may create about 68,000 counters.
- The primary reads the changed leaves of a large commit before it logs it: above one key for each 256 KiB of the budget.
- Changed nodes beyond an eighth of the node cache are not cached by their commit. A patched leaf that splits is built twice.

**Failed first.** A limit for each commit alone was not enough: six concurrent writers, two of them at the limit, ended a server.
A limit on their sum was not enough either: three writers of the same 700,000 keys and their reservations filled the heap with
lock queues. A write of more than 131,072 keys of a map now takes no lock for each, and `RangeLocks` compares its sorted keys.

**Not covered.** Votes with a reservation, and commits below a 16th of the heap, are bounded only by their pools, beside the budget.

**Tests.** `CommitShapesTest` shrinks commits until a server process with 256 MiB admits them; splits, counters and references
ended that server before. `CommitAdmissionTest` covers the charges, concurrent commits and the new primary, and `LockSetTest` the locks.
