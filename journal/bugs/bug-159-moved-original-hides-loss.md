# Bug 159: an edited record lost its unknown fields if the original was moved

**Found by** an independent model-written test of the clients.

**Symptom.** Old code put a modified copy of a nested record in its position, and the original in the object's history. The write was saved,
and the copy lacked the fields of new code. So it was in a map, after a move of the original to another key.

**Cause.** `RecordChanges` refused a new instance only beside a net removal. The original's second write cancelled its removal.

**Fix.** [A rule that does not pair records](../unknown-fields.md) replaced all that follows.

**First fix.** A record that leaves its position counts, whether or not it is stored again. `MovedRecords` finds the moves inside one value, and a
transaction keeps the removal of each write. The remedies are `copyFields` and `clearFields`, as for a removal.

**Failed attempt: pairing by order.** The first fix paired the changed elements of a list in order. An independent model-written test prepended a parent:
a move into it went unnoticed, and an insertion without a move was refused. Elements are now paired if they are equal, then by their `copyFields` original, then by
their values outside collections. The rest is paired in order only if both lists have equally many. So renaming a parent while inserting another with a new
instance needs `copyFields`: it has the same values as a move. Parents that differ only inside collections are still paired in order.

**Limit.** A new instance beside an original that stays in its position or its list is an insertion, and has no unknown fields. `[copy, original]` has the
same instances as a prepended record, which the manual has always allowed. So no check can refuse only the former, and both are now refused.

**Rejected.**
- Inheriting from the position would give one record's fields to another.
- Refusing only in the vacated position misses a draft that is archived while its modified copy is published.
- Exempting an original that moves through `copyFields` misses an archive that marks its entries.

**Cost.** While records have unknown fields, a transaction that moves one and inserts another of its type needs `clearFields`. A write over such
records hashes each nested value once for each level above it. The time was not measured. No format changed.

**Tests.** `NewInstanceTest`, and the `modifiedCopyBeside...` cases of `FieldLossTest`.
