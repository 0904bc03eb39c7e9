# Bug 543: the log kept for a dead voter stopped commits

**Found by** a model-written probe: three servers on disks of 1,200 MB, a store of about 550 MB, `storage.min_free_space` of 64 MiB, and 20 MB of commits a second.

**Symptom.** With one voter dead, the log grew to 481 MB and 99 of the last 500 commits were refused with `DISK_FULL`. With all voters running, it took 321 MB and none was refused.

**Cause.** The log kept half of the space that it shared with the free space, regardless of `storage.min_free_space`. With a minimum of 100 GB and 150 GB free, it would take 75 GB and
all commits would be refused until the voter returned.

**Fix.** The log keeps half of what exceeds 4 times that minimum, which is where history starts to shorten. The margin also covers the entries since the checkpoint and the spare files.

The log then took 321 MB with the dead voter too. That one run still refused 5 of 300 commits, when the store itself had grown to between 650 and 740 MB.

**Test.** `RetentionTest.laggingMemberLeavesTheProtectedSpaceFree`.
