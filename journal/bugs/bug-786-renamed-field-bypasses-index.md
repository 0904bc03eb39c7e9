# Bug 786: a write under a new field name bypassed the index

- **Found by:** a model's independent test, on the released programs.
- **Symptom:** A member was older than the indexed field. Code that stores the field under a new name gave it a unique key that was in use.
- **Cause:** Both versions lacked the former name, so the writer skipped the index. The check for renames used only what an evaluation had found absent.
- **Fix:** An index is never skipped if it reads a field only under an alias of the written type. The check now compares each field's names; before, another field's name could hide a rename.
- **Rejected:** Refusing by names alone. A definition has no types, so an alias `name` of the member would be taken for the indexed `author.name`.
- **Cost:** One lookup of the written class's aliases; [measured](../declaration-matching.md#cost).
- **Test:** `IndexEvolutionTest.newStoredNameIsRefusedForAMemberThatLacksTheField`.
