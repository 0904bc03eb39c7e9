# Bug 235: two threads in one transaction committed corruption

**Found by** a model-written trial of plain use. With `parallelStream()` inside `run`, 8 of 300 attempts committed a corrupt index, 2 lost an
update, and one run hung in a hash map.

**Cause.** "One thread at a time" was only a sentence in the manual.

**Options.**

| Option | Why not |
|---|---|
| Bind a transaction to its first thread | Costs nothing, but breaks programs that pass it to an executor or through `CompletableFuture` stages |
| A lock that waits | A parallel stream would work, without any speed-up, and lose updates between a `get` and a `set`. A callback that waits for another thread would deadlock |
| A plain field, as in `ArrayList`'s `modCount` | Two cores can both see it free. It would make the corruption rarer, not impossible |
| **A lock for which nobody waits** | Chosen |

**Fix.** `CallGuard` holds the ID of the thread that is in a call. The outermost call takes it with a compare-and-set, and a second thread's
call is refused before it touches anything, and dooms the transaction. The typed layer encloses each whole write in one call: with a guard
only on the byte-level calls, two inserts could interleave between the check of a unique key and its put without ever overlapping.

- There is no depth counter. A nested call gets a scope that does nothing, so a `StackOverflowError` cannot leave a wrong count.
- `close()` cannot throw, since `run` calls it while other workers of the stream still run. It cannot close at once either: between the two
  halves of `finish()`, that would drop the vote, and the finish would report success. Waiting can deadlock with a callback. A flag that each call reads at
  its end needs a second fence on every call. So a virtual thread closes the transaction after the other call.
- `KeyRange.stream()` applied `limit` and the decoder as stream stages. Made parallel, those decode on several threads, which would have doomed a
  correct program. Both now run inside the spliterator, which never splits.

**Cost.** Thread CPU time in ns for cached objects, as the best of 15 rounds in each of three alternating runs, on a busy 32-core Xeon. The baseline is the same
commit with a guard that returns at once.

| Call | Without | With |
|---|---|---|
| `getStartTid` | 111, 105, 101 | 112, 111, 112 |
| `load` | 250, 246, 238 | 244, 244, 240 |
| Typed `get` | 126, 119, 119 | 136, 139, 130 |
| A sorted map's `get` | 590, 547, 534 | 570, 551, 536 |
| A stream's entry | 286, 271, 269 | 274, 266, 248 |
| `read` with one `get` | 425, 451, 398 | 425, 417, 420 |

So the cheapest hits pay about 10 ns, and the rest nothing measurable. A first comparison by medians was useless: the host's load moved them by up to 65%.

**Tests.** `OverlappingCallsTest`. It calls every method of `Transaction` by reflection, so a new method without the guard fails it.
