# Bug 215: the order of two copies of a parent decided whether a move was detected

**Found by** a model's review of the fix of bug 159.

**Symptom.** Old code replaced a list element with two `copyFields` results: one with the original child, and one with a new instance. In one order the write was refused. In the other, the new instance was saved without unknown fields.

**Cause.** `MovedRecords` paired the original with its first copy.

**Fix.** With more copies than equal originals, `copyFields` identifies none of them. They are paired by their values outside collections.

**Cost.** If those values change in every copy, the children count as moved, and a new instance of their type needs `copyFields` or `clearFields`.

**Superseded** by [a rule that does not pair records](../unknown-fields.md), which deleted this code. `NewInstanceTest` and `FieldLossTest` have the scenarios.
