# Modules and packages

**Problem.** Eleven pairs of packages imported each other, and nothing stopped a twelfth. `protocol` held disks, sockets, TLS and
messages, so `storage` and `tree` depended on sockets. Four flat packages had 34 to 78 files. With no module descriptor, 18 public types
of `client.core` and `client.cache` were reachable from applications.

**Method.** The strongly connected components of each package's class graph decided the split, so that moves alone left no cycle.

| Package | Largest component | Result |
|---|---|---|
| `client.core` | 21 classes around `Session`, `Link` and `Operation` | `session` holds it; `read` and `commit` lie above, and `core` above those |
| `server.node` | 4 classes around `DataDirectory` | `directory`, `replica`, `status` and `node` |
| `benchmark.command` | Commands and their options | The options moved to `setup` |
| `objects` | 58 classes, API and implementation together | Split later; see below |

**`objects`** could not be split by moves alone, and grew to 126 files. Its API types are classes, whose package-private members the codecs
used, and the codecs need `Ref`, `Bytes` and `SchemaException`. These changes let 51 files lie in six packages:

| Dependency | Replacement |
|---|---|
| `Words` and `UnknownFields` held their implementation | Facades of `TokenizedText` and `RetainedFields` |
| Codecs read the array of `Bytes` | Method handles in `ByteArrays`. A public accessor would make shared objects mutable, and a copy would cost every load |
| `Codecs` constructed the codec of a sorted map, which holds codecs | The annotation `HandleCodec` |
| `ValueSource` and `StoredCollection` took typed snapshots | The client's transaction, and `CountWriter` |
| Codecs use the API's values and annotations | `ArchitectureTest` treats those nine types as a package of their own |

The writers of members, index builds, bulk jobs and feeds stay beside the API: they use the package-private members of `ObjectTransaction`,
which would first have to become an interface. Stored records do not depend on their package, because each has a `@StoredType(name)`.

**The client's API and its implementation** need each other: the implementation throws the API's exceptions, and
`TidemarkClient.builder()` must construct it. Documented names stay in `dev.tidemark.client`.

| Option | Result |
|---|---|
| Move the exceptions to a lower package | Breaks every program |
| Find the implementation with `ServiceLoader` | No cycle in imports, but a shaded or minimized jar loses the provider, at run time |
| **One exception in the rule, for the builder** | Chosen. `MapReader` and `MapWriter` became interfaces for it |

**Descriptors.** `client` and `objects` export only their API. `base`, `protocol`, `transport` and `tree` export everything: an
application's tests put `EmbeddedServer` on the class path while these modules are on the module path, and a qualified export cannot
name the unnamed module. Tests compile and run on the class path; `DocumentationTest` runs the README's program as a named module.

**What failed.** The first split put `ServerCounters` beside `ServerEnvironment`, which made a new cycle with `server.state`. The whole
test class path does not work as a module path, because the server's libraries do not resolve together.

**Internal methods.** `doom`, `replaceWithMap`, `enterCall` and the like are in `client.internal`, which is exported only to `objects`. `NodeCache` stays in
the API: every program that calls the documented `openMap` of 0.3 names it, and removing it would gain those programs nothing.
