# The Spring Boot starter

A trial application had no `@Transactional`, and its tests could not start `EmbeddedServer` under Spring Boot 3.5.7.

## Retries

| Option | Result |
|---|---|
| A plain transaction manager | Spring calls `commit` after the method has returned, so nothing can repeat it |
| A retry advice around Spring's | It must decide again which manager and propagation apply, and a `TransactionTemplate` gets no retries |
| **A manager that takes the method as a callback** | Chosen. Each attempt of `run` is one whole Spring transaction, so reservations, backoff and synchronizations work unchanged |

Spring's interceptor does not expect its callback to run twice. A second `proceed` skips the advice inside it, and it keeps a checked exception of the first
attempt. `RepeatableInvocations` clones the invocation for each attempt.

Spring Boot defines its JDBC manager only if no other exists. A starter that came first would silently take the transactions from an application's other database, so this one comes last, as a fallback.

An unknown outcome leaves `doCommit` as a `TransactionException`. For any other type, Spring tells synchronizations that the transaction rolled back.

## `EmbeddedServer` under Spring Boot 3.5

An application's dependency management overrides the versions of a library, so a declared version cannot help. Shading would, at the price of a second copy of the server.

| Failure | Cause | Change |
|---|---|---|
| `NoClassDefFoundError: JsonSerializeAs` | `jackson-annotations` 2.19, which every mapper of Jackson 3.3 needs newer. With 2.21 it starts | The configuration uses the streaming parser. Administration commands still use a mapper |
| `NoClassDefFoundError: MultiThreadIoEventLoopGroup` | Netty 4.1. The first failure had hidden it | The event loop groups that both versions have |
| The same error again | A `?:` of the two groups put their common superclass, of 4.2, into the method's stack map | Two `return` statements |

## The example

It has Spring Boot's parent, as an application has, so the build does not include it: its test takes a fresh local repository and several minutes. A second POM
puts the same sources under the formatter and the analysers.
