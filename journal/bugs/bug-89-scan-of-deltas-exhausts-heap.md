# Bug 89: a backup of a batch edit exhausted every server's heap

**Found by** an independent model-written test of the operator's tools. After one commit had edited 4,000 objects of 62 KiB, `backup` ended
three servers with heaps of 256 MiB in turn.

**Cause.** `SegmentScanner` limited a scan to 4 MiB of stored records, but returned each delta as a whole, uncompressed version.

**Fix.** Each record counts with the larger of its stored and its returned size. Such a commit takes more scans.

**Test.** `PatchChainTest.aScanOfDeltasIsBoundedByTheBytesThatItReturns`.
