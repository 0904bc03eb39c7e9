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
| `objects` | 58 classes, API and implementation together | Not split, except for seven leaf classes in `codec` |

`objects` cannot be split by moves. Its API types are classes, whose package-private members the codecs and indexes use, and the codecs
need `Ref`, `Bytes` and `SchemaException`. Moving them would make those members public in the exported package. The API must first
become interfaces, as the client's is.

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

**Left.** `doom`, `replaceWithMap`, `enterCall`, `runProtectedWrites`, `getOrCreateAttachment` and `NodeCache` serve only `objects`, but
are still in the exported API.
