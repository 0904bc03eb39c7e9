# Bug 240: a reference made from an OID had any type

- **Found by** a model-written test of plain use.
- **Symptom.** A `Ref<Article>` made from an author's OID found the author, and `delete` deleted it.
- **Cause.** The type argument is erased, and the constructor was the only way from an OID to a reference.
- **Fix.** `findReference(oid, type)` and `findMember(snapshot, oid)` check the stored header, and are empty for any other object or number. The guide uses them.
- **Rejected.** A class in every `Ref` would change its equality and every program that constructs one.
- **Test.** `IndexQueryTest.oidOfAnotherObjectGivesNoReference`.
