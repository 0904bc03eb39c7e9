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
- Counters and nodes are charged; see the table below.
- The primary reads the changed leaves of a large commit before it logs it: above one key for each 256 KiB of the budget.
- Changed nodes beyond an eighth of the node cache are not cached by their commit. A patched leaf that splits is built twice.

**Failed first.** A limit for each commit alone was not enough: six concurrent writers, two of them at the limit, ended a server.
A limit on their sum was not enough either: three writers of the same 700,000 keys and their reservations filled the heap with
lock queues. A write of more than 131,072 keys of a map now takes no lock for each, and `RangeLocks` compares its sorted keys.

**A documented limit was lowered, and is restored.** Version 0.2 allowed operations of a seventh of the heap and leaves of a fifth. The first
fix gave both 38% together, charged locks that large writes do not take, and counted each map's fixed cost toward the seventh. So 256 MiB
took 730,000 keys of four bytes instead of 1,140,000, and 68,000 counters. Now a commit within both old limits may also use the share of
uploads, and no other large commit is admitted beside it. Three servers with 256 MiB saved 1,155,000 such keys, also spread over 50 MiB
of leaves. With four such writers and six writers of objects of up to 6 MB, at most 202 MiB were live after a full collection.

**Counters and tiny leaves.** The charges then still refused over 115,000 counters, and some commits to leaves of 256 bytes. Each cell is one run on
three idle servers with `-Xmx256m` and G1, on a busy host. Sizes are the most that a full collection left.

| Commit | Version 0.2 | Now |
|---|---|---|
| 140,000 new counters | Saved | |
| 209,000 new counters, the manual's limit | Saved, 246 MiB | Saved; 155 MiB live at the end of apply |
| Additions to 209,000 counters | Saved, 248 MiB | Saved, 163 MiB |
| 247,000 empty maps | Saved, 243 MiB | Saved |
| 1,140,000 puts into 60,000 leaves | Saved, 241 MiB | Saved |
| 800,000 puts into 205,000 leaves | Saved, but an `OutOfMemoryError` on one server | Saved |
| 1,140,000 puts into 80,000 leaves | The same | Refused |
| 1,000,000 puts into 100,000 leaves | Ended all servers | Refused; saved with 185 MiB without the limit |
| 1,140,000 puts into 150,000 leaves | Ended all servers | Refused; saved with 219 MiB without the limit |

So the refused leaves did not fit 0.2, and now fit only if the other budgets are unused. They stay refused. The counters did fit.
`RangeLocks` had two `LinkedHashMap`s for each map, and now has two list entries. A new counter so takes 605 bytes on the primary, by heap histograms
of 104,000 and 209,000, and is charged 742. Three writers of 209,000 counters and six writers of objects of up to 6 MB left at most 198 MiB in a minute.

**Reservations.** With conflicting puts, that load first exhausted the heaps of two primaries, as it did in version 0.2: a granted reservation, its
vote and a waiting reservation are in memory together. Refusing reservations above 115,000 maps per 256 MiB ended that, but let other writers starve such a transaction.

A large reservation now keeps only sorted lock IDs (`SortedLocks`), which the lock table compares with other requests instead of inserting them.
Its maps are decoded one at a time. That alone still ended a primary, because a vote with a reservation had its own upload permit beside another of the
largest size. Two such uploads now share a seventh of the heap. The reserved one goes first, and the other is refused, and retried, if it waits for locks.

Each row is one run of 60 s on three servers with `-Xmx256m`. Three jobs each add to 205,000 counters and write a key that changes every 10 ms,
beside six writers of objects of up to 6 MB.

| Design | Jobs' commits | Most left by a full collection |
|---|---|---|
| Reservation refused | 0 in 42 attempts | 148 MiB |
| Sorted IDs | 5, and then the primary ended | 255 MiB |
| Sorted IDs and the shared limit on uploads | 7 in 22 attempts | 190 MiB |

While a large reservation exists, each vote's locks are sorted and compared with it. A map whose keys or ranges exceed the budget is reserved whole.
Ranges of OIDs would bound every reservation, but delay unrelated writers, and were not tried.

A vote whose reservation had expired kept the looser admission of a reserved one, and now gets the ordinary one. A handover decoded its root's
whole reference list, up to 8 MiB, and now stops after the references that the root's entries explain.

**Not covered.** Votes with a reservation, and commits below a 16th of the heap, are bounded only by their pools, beside the budget.

**Tests.** `CommitShapesTest` shrinks commits until a server process with 256 MiB admits them; splits, counters and references
ended that server before. `CommitAdmissionTest` covers the charges, concurrent commits and the new primary, and `LockSetTest` the locks.
`RefusedReservationTest` covers `run`. `ReservationMemoryTest` and `CommitAdmissionTest.countersOfAnAdmittedCommitCanBeReserved` cover reservations, and `ExportedRootsTest` the handover.
