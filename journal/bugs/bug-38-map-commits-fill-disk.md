# Bug 38: map commits pass disk admission and fill the disk

**Found by** independent model-written tests of commits and storage.

**How it showed.** A commit of 2.6 MB rewrote 120 MB of leaves, filled the disk and stopped reads. So did a burst of small puts into 10,000 maps.

**Cause.** `DiskBudget` was charged twice the log entry, which has only the operations.

**Fix.** `CommitCost` adds the nodes that apply may store, at twice their size because envelopes repeat the references. Once the
commit is applied, the bytes that the primary wrote replace the estimate. Keeping the estimate until the next report of free
space would charge a whole leaf for each patch, and refuse a busy index on a disk with gigabytes free.

**Cost.** Near `storage.min_free_space`, a map commit is refused if its leaves would not fit whole, although patches might, and its
vote reads those leaves. A standby with a colder or warmer cache may write somewhat more than the primary.

**Tests.** `CommitAdmissionTest`: `rewrittenLeavesAreChargedToTheDisk` and `burstIsChargedTheRootsThatItStores`.
`burstOfPatchesIsNotChargedWholeLeaves` guards against overcharging.
