# Migrating data that lacks its types

**Problem.** Version 0.1 stored no type in a nested record, no class hash in an object, no component names or value kind in a sorted collection's handle, and null for
an empty collection. Version 0.2 did not name the enums in keys. So a `Banned` of 0.1 read as an `Active`, and `String` code could add a key at which enum code
throws ([bug 20](bugs/bug-20-changed-declarations.md)). Sorted maps had three states of key description, a sample before writes, and five branches for an unknown kind.

**Decision.** The bytes cannot tell the type, so the application states it once: `ObjectDatabase.migrateTypes` reads with the declared types and writes again whatever lacked them.
Normal reads refuse such data. A handle of 0.2 is the exception: a string or an enum constant reads exactly by its name, so only its writes are refused.

| Option | Verdict |
|---|---|
| Types at the next write, as before | The first writer decides, also one with the wrong type, and data that is only read never gets them |
| Migrating in `ObjectDatabase.open` | The same, and 400 processes would each start a scan of 300 million objects |
| A command without the application's classes | Has no more information than the bytes |
| A stored position or a "done" flag | Wrong for programs that share a database, and for code that lacks a field: an unknown field is copied untyped, and needs a later run. Deciding for each value makes every run resumable; a repeat costs only the reading |
| The type of a map's values once, in its handle | Rewrites no entry, but does not cover the records nested in a value |

**An entry may not fit.** A type ID takes 11 bytes, and an entry has at most a quarter of a node. Refusing its read would then lose it, because an upgraded directory does not open with the
earlier release. So the view that the migration reads through is public: `assumeDeclaredTypes`. It also reads the snapshots from before the migration.

**Checks.** A handle is completed only if the declared types read its lowest or highest entry, so a set's declaration cannot claim a map. Nothing can check that `Edge(source, target)`
was not declared the other way round; the manual says to use the types that wrote the data.

**Speed.** 500,000 small objects of 0.1 took 14.3, 13.6 and 14.9 s, with an embedded server and a concurrent writer on four cores of a busy machine; none of that writer's 4,300 to 4,500
updates was lost. A repeat, which only reads, took 2.6 to 2.9 s. One process would so need about two and a half hours for 300 million, which is why it takes parts of a scan.

**Tests.** `TypeMigrationTest`, and `FormatFixturesTest` on the directories, backups and exports of each release.
