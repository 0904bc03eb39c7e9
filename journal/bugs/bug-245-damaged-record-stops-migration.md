# Bug 245: one damaged record stopped `migrateTypes`

**Found by** an independent model-written test with 20,000 objects of version 0.1, of which one was damaged on a standalone server.

**Symptom.** Every call threw `DAMAGED_RECORD`. Untyped data is refused, so the intact objects of that batch and all later ones stayed unreadable, the root among them.
Deleting the object was the only way on, once for each damaged record.

**Cause.** A load fails as a whole, and the migration treated only a `SchemaException` as the failure of one object.

**Fix.** A damaged record is a failure in the report like any other. A batch that meets one is halved until it is that object alone. A map with a damaged node is
reported, and the migration continues with the next map.

**Not done.** The entries from the batch with the damaged leaf on stay untyped. A cursor cannot skip a leaf, and the map must be copied anyway.

**Tests.** `TypeMigrationTest.damagedObjectAndMapAreReportedAndAllOtherObjectsAreMigrated`.
