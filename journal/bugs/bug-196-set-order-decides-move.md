# Bug 196: a set's hash order decided whether a move was detected

**Found by** an independent model-written test of typed objects.

**Symptom.** Old code changed both elements of a `HashSet`, and one held a record with unknown fields. Of 100 writes that moved the record beside a modified copy,
46 were saved without the copy's fields. Of 100 that only appended new records, 46 were refused.

**Cause.** `MovedRecords` ([bug 159](bug-159-moved-original-hides-loss.md)) paired changed elements in iteration order, also in a set.

**Fix.** In a set, each step pairs only the elements whose match is unique. If as many new as previous elements remain, they are paired by a component whose values are distinct and
the same on both sides, such as a name. If two such components disagree, or there is none, the records inside count as moved.

**Rejected.** Counting all remaining elements as moved would refuse the append, which version 0.2 saved correctly.

**Cost.** Beside a new instance, several changed elements of a set that no component identifies need `copyFields`, also in a `LinkedHashSet`. The time was not measured. No format changed.

**Superseded** by [a rule that does not pair records](../unknown-fields.md), which deleted this code. `NewInstanceTest` and `FieldLossTest` have the scenarios.
