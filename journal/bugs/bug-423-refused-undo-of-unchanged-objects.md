# Bug 423: an undo was refused where the commits together had changed nothing

**Found by** an independent model-written test of undo and garbage collection, mostly among the refusals of random undos under load.

| The commits | Refusal | Cause | Fix |
|---|---|---|---|
| Deleted a blob and restored it | "cannot change", after a successful dry run | The undo wrote the blob over itself | It read-checks a blob that exists before and after |
| Inserted a member and deleted it | "built or dropped indexes" | They wrote indexes, and the undo restored no member | Only a commit that writes indexes and no object counts as a build |
| Included the handover of an imported map, by `undo --since` | "as release 0.3 did" | The handover rewrites nodes | The command skips it, like the commits of `gc` |

**Test.** `UndoTest.restoresADeletedBlobAndDeletesACreatedOne` and `undoesTheInsertionAndDeletionOfOneMemberTogether`; `SpaceCommandsTest.undoByTimeSkipsTheHandoverOfImportedMaps`.
