# Bug 403: references were checked while the vote held no locks

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** Two commits left a dangling reference. An undo whose vote was lost deleted an object that was linked meanwhile. A commit linked an object that a pack collected between two of its votes.

**Cause.** The storage itself checks what an undo deletes, and the references of a vote that allows dangling ones. It checked the first only at the first grant, and the second only before any.

**Fix.** Such checks run after every grant, whose locks keep them true. The agent does not repeat these votes by itself.

**Test.** `test_maintenance.py`: `test_undo_that_votes_again_sees_a_link`, `test_vote_that_allows_dangling_references_sees_a_pack`.
