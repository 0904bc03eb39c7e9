# Bug 36: an empty patch segment failed every new backup

**Found by** an independent model-written test of storage: `backup` exited with "No such file or directory".

**Cause.** A manifest may list segments without a file: an empty one, whose only patch was stored whole, and reclaimed ones until the
next checkpoint. The store and its export allowed that, and `StoreVerifier` did not.

**Fix.** The verifier accepts a missing segment without live bytes, and reports the last TID whose history it may have held. Preventing
the empty segment would not have helped existing manifests. There is no cost.

**Test.** `PatchChainTest.anExportThatListsAnEmptyPatchSegmentVerifies`.
