# Bug 20: a changed declaration misread or overwrote stored values

**Found by** independent model-written tests of typed objects and of the documented limits.

| Symptom | Cause | Fix |
|---|---|---|
| A constructor that clamps read 500 as 100, and an update saved that | Only writes compared a record with its components | A read compares each stored component. So does a write, whose check an overridden `equals` defeated |
| A sorted set read as a record with default values | Its handle has no type ID, like a nested record of 0.1 | A nested value without an ID that has a handle's fields is refused |
| A map accepted keys of another enum, and then could not be listed | Every enum and `String` has the layout `string` | A new handle names them |
| `removeAll` through a set's handle removed the values of a map of 0.1 | Without a stored kind it checked nothing | It loads and decodes the entries |

`clear` skipped the check of the kind altogether, and now makes it. Decoding a key already compared its components.

**Rejected.** Naming the enums of an old handle when its record is next written: code with the wrong enum would lock out the right
one. A writer instead decodes the lowest or highest key of such a map. A `String` reads any enum's keys exactly, so that wrong
declaration stays undetected in handles of 0.1 and 0.2.

**Cost.** Decoding compares each component, by identity unless it is a primitive or the constructor copied it. A constructor that
normalizes stored values now makes them unreadable until it is changed. A handle's key description has names in place of nulls;
0.2 reads them, and drops them when it writes the record. The first write through an old handle with an enum reads one or two keys.

**Tests.** `SchemaMismatchTest`, `ValueKindTest.bulkRemovalDoesNotRemoveValuesOfAnotherKind`, `ExactValueTest` and
`FieldHistoryPropertyTest`.

**Remainder, closed later.** A set of the enum constant `NEWS` and a set of the string "NEWS" of 0.2 have identical bytes in the handle and the nodes, except for the root's
OID. So code that declares `String` must accept or refuse both. Release 0.3 accepted both, to keep clients of 0.2 working. Now every write through such a handle is refused until
[the application states the type](../type-migration.md), which also replaced the sample before writes.
Test: `TypeMigrationTest.handleWithoutEnumNameRefusesWritesUntilItIsMigrated`.
