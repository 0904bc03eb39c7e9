# Bug 780: a declaration with another default or alias was accepted under the stored index

- **Found by:** a model's independent test, on the released programs.
- **Symptom:** A constructor began to supply `"general"` for an absent field. Four members read as that, and `equalTo` listed one. With an added alias, `find` missed the members stored under it.
- **Cause:** The comparison required equal keys only for the records that the declaring code writes. It ignored a default that the declaration lacked, and all aliases.
- **Fix:** `DeclarationMatch` requires equal expressions, and lists the five permitted differences. See [the decision](../declaration-matching.md).
- **Cost:** A constructor that starts to assign an indexed component needs a new index, even if it keeps the default. While aliases differ, each process reads all members once.
- **Remains:** That scan sees one snapshot. It misses a member that is written later by code which knows only one of the two names, against the manual's steps, or that an undo restores.
  A collection, or a component that the constructor assigns, is still indexed as its accessor returned it at the last write, so an accessor that changes later does not apply to it.
- **Tests:** `IndexEvolutionTest.defaultThatAConstructorStartsToSupplyIsAnotherDefinition` and `addedAliasIsRefusedIfAMemberIsStoredUnderIt`; `IndexEvolutionPropertyTest` for the family.
