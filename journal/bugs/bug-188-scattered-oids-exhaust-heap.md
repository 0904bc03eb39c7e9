# Bug 188: an admitted commit of scattered OIDs exhausted the heap

**Found by** an independent model-written test of the servers.

**Symptom.** After `claimOids`, one commit created 250,000 one-byte objects with OIDs 2,100,000 apart. All three servers, with `-Xmx1g`,
exited with `OutOfMemoryError`, and again at replay. Release 0.2.0 does the same.

**Cause.** Each `IndexPage` kept its changed slots in a `BitSet`, which grows to the highest slot and never shrinks: up to 16 KiB for one OID.
Admission charges 96 bytes for an object.

**First fix.** `SlotSet` is a sorted array up to 512 slots, and a bitmap above. Each checkpoint releases it. That commit was then saved. So were
330,000 such objects on a standalone server with `-Xmx256m`, and 700,000 with OIDs 200,000 apart with `-Xmx4g`; both serve after a kill and restart.

**What it left.** A page still retains about 380 bytes of heap, and more during a checkpoint, besides its native memory. No budget covered them, and
they accumulate over commits. With a million objects 200,000 apart and `-Xmx1g`, a standalone server did not answer within `commitTimeout`,
nor a client that connected 10 s after its restart. A second run saved the commit, and served when checked 75 s after its restart. Neither ran
out of heap; exhaustion by further pages is inferred from their size.

**Second fix.** `IndexPageBudget` admits one page for each 16 KiB of the smallest heap, and counts those of unfinished votes. The first commit
above, and the one of a million objects, are now refused with the `-Xmx` that they need. Just below the limit, three servers saved 65,000 pages with
`-Xmx1g` and 16,000 with `-Xmx256m`, and kept serving.

A plain limit would stop the ordinary growth of a database that has reached it, or that 0.2 left above it. So the last 2^24 issued OIDs are
exempt. Repeated claims could move that range without bound, and scatter new map nodes too; above the limit, they are refused.

**Rejected.** A higher charge for each commit would not bound the accumulated pages. An index that stores sparse ranges together needs a new format.

**Not bounded.** Allocated OIDs add a page for each 131,072, at the rate that the OID budget allows. Native memory follows the documented
16 bytes per OID, which also applies to the unused OIDs among 256 consecutive ones. A commit that an earlier version logged is replayed as it is.

**Cost.** The first 512 changed slots of a page after each checkpoint take a binary search and an array insertion. A vote takes one more
hash lookup for each page that it writes. Neither time was measured. A million isolated OIDs need `-Xmx16g`, although some such commits fitted `-Xmx4g`.
An import that reaches the limit stays unfinished until it is repeated with larger heaps. No format changed.

**Tests.** `ObjectIndexTest.isolatedOidInLastSlotAllocatesNoBitmap` measured 17,409 bytes for each OID without the first fix. All four tests of
`IndexPageAdmissionTest` fail without the second. They replace an expected failure that compared a page's heap with the 96 bytes of an object.
