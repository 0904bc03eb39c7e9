# Bug 109: a map value that moved into a new object lost a field

**Found by** an independent model-written test of clients.

**Symptom.** Old code removed a map value, and created an object from an instance that it had read earlier. A field that new code had
set in between was dropped or reverted.

**Cause.** `RecordChanges` noted a whole object only if it had no attached fields, so it never compared empty or outdated ones.

**Fix.** Those are checked against the removals by the rule for nested records (bug 7).

**Cost.** One read of the instance's source, in a transaction that removes unknown fields.

**Test.** `FieldLossTest.earlierMapValueMovedToAnObjectDoesNotRevertAField`.
