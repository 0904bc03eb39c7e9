# Bug 112: a damaged index chunk stayed damaged

**Found by** an independent model-written test of damaged files. A bit flipped in a standalone server's index file, which logged a warning
and used the mirror. A later flip in the mirror's same chunk made loads fail.

**Cause.** `IndexFiles.readChunk` fell back to the mirror, but nothing rewrote the chunk.

**Fix.** The maintenance thread overwrites each such chunk with the mirror's. Offline verification has no such thread, and still changes nothing.

**Open.** Nothing reads a mirror whose file is intact, so damage in the opposite order goes unnoticed. No fix was attempted.

**Cost.** One synced write for each damaged chunk.

**Tests.** `MirrorTest.damagedIndexFileIsRepaired`; `damagedIndexMirrorIsRepaired` is an expected failure.
