# Bug 715: a writer that is limited to comments published articles to subscriptions

- **Found by:** a model's independent test of release 0.4; the manual stated it.
- **Symptom:** A subscription of `Article` delivered a member of `comments`.
- **Cause:** Scans and feeds select by the header, which the writer chooses. The primary checked only the collection, by the first reference.
- **Tried and undone:** In commit 404d3350, readers skipped a member whose collection had no related type, and `openCollection` recorded new
  types. It passed the case. An independent test then found two regressions in plain use, without any grant. Readers silently skipped all
  members of a type that was renamed under 0.4, which never updated the recorded types (bug 1081). And the commit that recorded a type made
  `undo --since` refuse a deployment (bug 1080).
- **Why an operator must decide:** A forged `Article` that declares the alias or interface `Comment` has the same bytes as an honest rename of
  `Comment` to `Article`. No rule on the stored data tells them apart.
- **Fix:** A grant lists type names, and the primary compares the header's name with them at a limited writer's vote. `access grant` fills the
  list from the collection's recorded types and from its last 1,000 members, which covers an earlier rename. `--type` adds a later one. A changed
  member may keep its stored type. Readers and unrestricted writers run no new code, and the server expands no envelope more than before.
- **Two holes closed on the way:** The server reads the name at a fixed index, so a CBOR tag before the version could show it another name than
  the clients' parser sees; such a header now has no name. And a command of 0.4 drops the new field whenever it edits the policy, so the primary
  keeps the previous types.
- **Rejected:** Limiting the grants of 0.4 to the recorded types at the upgrade. That would refuse every running writer of a renamed type, as in
  1081. They admit any type until they are granted again, which is an upgrade step. Checking the header's related hashes: an honest `Comment` that
  shares a sealed interface with `Article` has hashes of both, and the server cannot invert them.
- **Remains:** An undecodable member, or forged related hashes, stop a feed with a `SchemaException` that names the object. That is no wrong
  answer, and grants do not protect availability.
- **Cost:** A limited writer needs `--type` before it inserts a new subtype or a renamed type.
- **Tests:** `AccessCommandTest.aLimitedNameWritesOnlyTheTypesOfItsGrant` and `aNewGrantHasATypeThatWasRenamedAfterTheCollectionsCreation`;
  `GrantedTypesTest`. The first replaces a test in `MemberTypeTest`, which wrote without a grant and so demanded the undone design.
