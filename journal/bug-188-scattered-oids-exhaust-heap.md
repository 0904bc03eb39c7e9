# Bug 188: an admitted commit of scattered OIDs exhausted the heap (narrowed)

**Found by** an independent model-written test of the servers.

**Symptom.** After `claimOids`, one commit created 250,000 one-byte objects with OIDs 2,100,000 apart. All three servers, with `-Xmx1g`,
exited with `OutOfMemoryError`, and again at replay. Release 0.2.0 does the same.

**Cause.** Each `IndexPage` kept its changed slots in a `BitSet`, which grows to the highest slot and never shrinks: up to 16 KiB for one OID.
Admission charges 96 bytes for an object.

**Fix.** `SlotSet` is a sorted array up to 512 slots, and a bitmap above. Each checkpoint releases it. That commit is now saved. So are
330,000 such objects on a standalone server with `-Xmx256m`, and 700,000 with OIDs 200,000 apart with `-Xmx4g`; both serve after a kill and restart.

**Open.** A page still retains about 380 bytes of heap, and more during a checkpoint, besides its native memory. No budget covers them, and
they accumulate over commits. With a million objects 200,000 apart and `-Xmx1g`, a standalone server did not answer within `commitTimeout`,
nor a client that connected 10 s after its restart. A second run saved the commit, and served when checked 75 s after its restart. Neither ran
out of heap; exhaustion by further pages is inferred from their size.

**Not attempted.** A higher charge for each commit would not bound the accumulated pages. That needs a limit on the page count at admission,
derived from the smallest heap, or an index that stores sparse ranges together.

**Cost.** The first 512 changed slots of a page after each checkpoint take a binary search and an array insertion. The time was not measured.
No format changed.

**Tests.** In `ObjectIndexTest`, `isolatedOidInLastSlotAllocatesNoBitmap` measured 17,409 bytes for each OID without the fix.
`isolatedOidRetainsNoMoreHeapThanAdmissionCharges` is the expected failure.
