# Bug 197: a second write of a `copyFields` result counted as a removal

**Found by** an independent model-written test of typed objects.

**Symptom.** Old code stored a result of `copyFields` twice in one position, and added a new record. The transaction was refused. Version 0.2 saved it with all fields.

**Cause.** `RecordChanges` counted each addition under the original. The second write replaces the decoded first one, whose removal it counted under the modified value.
A record from another object had the same mismatch in its source.

**Fix.** `RecordOrigins` gives a record from an own write the key of its original. `MovedRecords` uses the same keys, so a second write that moves the copy is still a move.

**Limit.** After about 4 MiB or 8,000 such records, the transaction forgets the origins, and a second write of an earlier copy is refused as before. So it can be if
the copy equals another stored record, unknown fields included. `clearFields` on the new record avoids both.

**Cost.** A transaction retains those records. The time was not measured. No format changed.

**Superseded** by [a rule that does not pair records](../unknown-fields.md), which deleted this code. `NewInstanceTest` and `FieldLossTest` have the scenarios.
