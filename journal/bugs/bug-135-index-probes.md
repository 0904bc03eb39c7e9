# Bug 135: generated values broke correct index functions

**Superseded in 0.4** by [stored definitions](../stored-index-definitions.md) and [protected objects](../protected-objects.md): old indexes are rebuilt, and the checks below are deleted.

- **Found by** an independent model-written test of the typed layer. No release had it.
- **Symptom.** `openCollection` overflowed the stack or exhausted the heap in a function that lists the ancestors of an absolute path. After code with a mistaken
  function had only opened a collection, the correct code was refused permanently.
- **Cause.** A partial fix of bug 55 called the functions with generated values, and stored the first opener's results.
- **Fix.** That comparison is removed, so bug 55 again covers every changed function that agrees on the first 16 members.
- **Rejected.** Catching `Error` does not end a loop, and no generator knows a function's domain.
- **Tests.** `IndexedCollectionTest.indexFunctionReceivesOnlyTheApplicationsValues` and `unusedDeclarationDoesNotRefuseAnotherFunction`.
