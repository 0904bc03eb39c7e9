# Bug 112: a damaged index chunk stayed damaged

**Found by** an independent model-written test of damaged files. A bit flipped in a standalone server's index file, which logged a warning
and used the mirror. A later flip in the mirror's same chunk made loads fail. The opposite order did not even log a warning.

**Cause.** `IndexFiles.readChunk` fell back to the mirror, but nothing rewrote the chunk, and nothing read a mirror whose file was intact.

**Fix.** The maintenance thread compares both copies of a page's chunks on the device, and overwrites a damaged one. It does so for a page
that a read found damaged, and for all pages at a start and with each pass of the scrubber, which also repairs the manifest's copies.
Offline verification has no such thread, and still changes nothing.

**Failed attempt.** The first version looked pages up by OID, and failed at the pages of patch chains, whose keys are negative.

**Cost.** Each start and pass reads both copies of the index, one page at a time. One synced write for each damaged chunk.

**Tests.** `MirrorTest.damagedIndexFileIsRepaired`, `damagedIndexMirrorIsRepaired` and `scrubRepairsDamageInOpenStore`.
