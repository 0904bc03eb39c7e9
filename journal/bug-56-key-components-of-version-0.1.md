# Bug 56: key components of a 0.1 collection are read swapped (open)

**Found by** an independent model-written test of the documented limits.

**Symptom.** Version 0.1 stored the key `Edge(source, target)`. Code that declares `Edge(target, source)` reads the two exchanged.

**Cause.** That handle holds only `integer,integer`. The names were never stored, in the handle or in the keys.

**Why no fix exists.** Both declarations would have written the same bytes. So a reader must accept both or refuse both, and
refusing both makes correct programs unable to read their data of 0.1. Writing the handle's record once, with the right
declaration, stores the names.

**Test.** Expected failure: `SchemaMismatchTest.reorderedKeyComponentsOfFirstFormatAreRefused`.
