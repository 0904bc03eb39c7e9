# Bug 895: index entries stayed after object 0 was replaced

- **Found by:** a model's independent test, on the released programs.
- **Symptom:** A process that had not opened the collection deleted a damaged member. Its entries stayed, and kept its unique key.
- **Cause:** A damaged record cannot name its collection, and the list of collections was lost with object 0.
- **Fix:** The store knows the kind of a damaged object. If that is protected and no known collection lists it, the client searches the protected objects for definitions.
- **Rejected:** A refusal, which would keep the damaged members of a deleted collection for good. An earlier attempt at this search ([bug 160](bug-160-damaged-member-keeps-entries.md)) failed because it ran inside the vote, for every damaged object.
- **Cost:** Deleting a damaged member of an unlisted or deleted collection lists all objects and reads all members. Other damaged objects take one more round trip.
- **Test:** `DamagedMemberTest.deleteLeavesNoEntryInAnUnopenedCollectionThatObjectZeroOmits`.
