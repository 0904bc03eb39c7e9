# Bug 117: more writes of old code lost unknown fields

**Found by** an independent model-written test of the clients.

**Symptom.** Old code removed a record with an unknown field, and saved a modified copy without it, if the copy was: an object of
another subtype; an object that inherits its own fields; or equal to the value that it replaced. An outdated list element also
reverted a field, if an equal element was still stored. Two wrappers of one transaction checked their writes separately. The
fix's tests found one more way: a `set` that overwrote an object's fields did not count as their removal.

**Cause.** `RecordChanges` inferred from the counts of equal records whether an instance was new or outdated. Any equal record could
cancel it, and whole objects had separate rules.

**Fix.** One rule for every position. The counts only say which unknown fields are dropped. If any are, each written instance that can
replace their record must have a known origin: a read of this transaction, by identity (`ReadRecords`); a source whose bytes have not
changed since; or `clearFields`. An instance from a changed source must contain all dropped fields. The check belongs to the
byte-level transaction (`TypedWriteGuard`).

**Rejected.** Marking every record when it is decoded slows all reads. Marking only types with known unknown fields misses the
instances that were decoded before the first of those.

**Cost.** While two code versions run, an `update` with a new instance needs `copyFields` if its transaction drops the unknown fields of
another record of that type. A writing transaction that reads over 256 KiB keeps a weak reference to each record. Writes no longer hash
records without unknown fields. With 20 nested records, a cached read in such a transaction took 9.4 to 11.1 µs
instead of 0.4 µs in 0.2.0, and an uncommitted update in a small one 4.1 to 4.4 instead of 3.1 to 3.9 µs (two alternating runs on a busy
host, each the best of 15 rounds). No format changed.

**Tests.** In `FieldLossTest`: `removalBesideANewObjectOfAnotherSubtypeIsRefused`, `deleteBesideANewInstanceThatInheritsNeedsCopyFields`,
`overwrittenObjectCountsAsARemoval`, `wrappersOfOneTransactionShareItsCheck`,
`newInstanceThatEqualsAReplacedRecordDoesNotHideALoss` and
`equalRecordOfAChangedSourceDoesNotHideARevertedField`.
