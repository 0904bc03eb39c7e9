# Bug 56: key components of a 0.1 collection are read swapped

**Found by** an independent model-written test of the documented limits.

**Symptom.** Version 0.1 stored the key `Edge(source, target)`. Code that declares `Edge(target, source)` reads the two exchanged.

**Cause.** That handle holds only `integer,integer`. The names were never stored, in the handle or in the keys.

**Fix.** Both declarations write the same bytes, so both are refused. If two scalars of such a handle have one layout, every use of
a key throws until the application calls `adoptKeyType`. The record stays readable, and writing it no longer stores the names of
whichever declaration came first.

**Cost.** A correct program with such a collection needs one upgrade step. Names that 0.2 has already stored are trusted.

**Superseded** by [one migration](../type-migration.md) for all data of 0.1. Test: `TypeMigrationTest.collectionGetsItsKeyNamesAndValueKind`.
