# Bug 7: old code dropped or reverted fields of new code

**Found by** two independent model-written tests of typed objects.

**Symptom.** Six kinds of write by old code were saved, and lost a field that it does not declare: a change of the subtype; a
modified map value under another key; `copyFields` of an original that was read before the field existed; a move of a record whose
constructor copies a nested one; and a whole or nested instance from an earlier transaction.

**Cause.** The check was too narrow in four ways. It looked at one write, not at the transaction. It related only records of one
class. It trusted any instance that had some fields attached, however old. And an empty set of fields meant `clearFields`.

**Fix.** One rule, in `RecordChanges`: count the records that are removed and added, each with its unknown fields. If a removal of
fields remains, no added record may be a version of it: neither a new instance of a type that can replace it, nor an instance from
an earlier snapshot that has other fields and is no longer stored where it was read. Each write applies the rule, and `FieldLossCheck` applies it to
their sum before the commit. A record whose constructor discarded nested fields cannot be written. `copyFields` crosses subtypes.

**Rejected.**
- Inheriting fields across subtypes: the other subtype may use the name for another type, which makes the object unreadable.
- Counting fields without their records: two records that exchange a flag cancel out.
- Refusing every instance from an earlier transaction: storing one in another object is documented.
- Refusing it only at the location that it came from. The property test found a field that was reverted after a move.
- Attaching the fields to the constructor's copy, which may be a shared constant.
- Loading only the key range in which the transaction has read unknown fields. That first fix missed copies from earlier transactions.

**Cost.** Each write hashes the nested records of the old and the new value. A transaction keeps those that differ until it is
discarded. An earlier instance that replaces unknown fields costs a read of its source.
While two code versions run, an unrelated removal and addition in one transaction need `clearFields`. No format changed.
An uncommitted update of an object with 20 nested records took 5.0 to 5.3 µs, against 3.1 to 3.2 µs in 0.2.0 (three alternating runs on
a busy host, each the best of 15 rounds). Without nested records it was not slower.

**Tests.** `FieldLossTest` and `FieldHistoryPropertyTest`.

**Unread removals.** `delete`, `removeAll`, `clear` and a map's `delete` now count every decodable value that has unknown fields. So
the last three load all that they remove, unless the values are scalars or references, and `delete` decodes its object. The time was
not measured. Tests: the three `FieldLossTest.modifiedCopyWith...` cases.
