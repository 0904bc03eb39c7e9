# Bug 541: a move to new machines lost the history

**Found by** a model's comparison of the rule for a copy's history with the documented procedures.

**Symptom.** Three servers are added, and then each replaces a voter. Old snapshots, revision lists and undo beyond the newest GiB fail with `DAMAGED_RECORD` on every server.
Three new read replicas in a second site lacked the history in the same way, until `history.retention` had passed.

**Cause.** A copy took all history only if another *voter* lacked some. The added servers were read replicas during each other's copies.

**Fix.** Every member counts, and so does one that is rejoining, because its floor is unknown until its own copy ends. So at most one of the members that reach each other lacks history.

**Cost.** For one retention period after a read replica's copy, the replacement of a voter takes all history too. A refusal in `member replace` would have
kept that copy fast, but its only remedies are to wait for a day or to copy again.

**Test.** `PartialHistoryTest.historySurvivesReplacementOfAllVotersByServersAddedTogether`.
