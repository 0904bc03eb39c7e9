# Exact values

## Problem

Thirteen small programs got a wrong value from typed objects under default settings: a renamed
component read 0, `Banned` read as `Active`, one author got another's email. Each search found more,
so the codecs now follow one rule: a value reads back equal or its write is refused, and a read gives
what was stored or an error. Options without numbers were reasoned about, not built.

## Writes

| Option | Verdict |
|---|---|
| Decode every write and compare | Complete, but adds a decoding, which costs as much as the encoding |
| Store a null collection as null | Readers that rely on an empty one fail far from the cause |
| Refuse nested `Optional` types in `open` | Makes stored objects unreadable |
| **Each codec refuses what it cannot restore, and a record is rebuilt from its accessors** | Chosen. It also catches a constructor that escapes text again on every read |

The rebuilt record gets unmodifiable views, as in a read. Otherwise a constructor that sorts its list in
place passes the write and fails every read.

## Identity

Every record stores 64 bits: hashes of its stored name and, unless that is explicit, of its class name.
Names would give better messages, but a list repeats them per element. Checking only whole objects would
let a component change from `Active` to `Banned`. The cost is 11 bytes a record, and an annotation when a
class moves. Keys have no room, so their component names and type IDs are in the collection's handle.
An old handle gets them at its next write, from whichever code writes it.

A scan cannot throw at every unregistered type, because programs share databases. An object therefore
names its sealed interfaces. Those could always be renamed freely, so it also names up to eight sibling
records. Objects of 0.1 say neither, and there a scan of a sealed interface throws.

## Unknown fields

Position does not show whether a new nested instance is a modified copy or another record. Equality in
the same position does, with two exceptions: an equal address inside a different person, and a second
equal line beside the original. `FieldInheritance` excludes both. All else is refused until the caller
says which it is. Its two methods return copies, because a decoded instance is shared.

## The property test

`EvolutionPropertyTest` compiles all pairs of basic types and random pairs with 15 kinds of change, and
compares by an oracle that does not use the codecs. Writing the oracle showed that a null `String` read
as an empty `List`, so new nulls carry a tag. Twenty seeds found one fault: a map value could not change
from `Ref` to `Optional<Ref>`. One more failure was the oracle's, which compared sets in order.

## Speed

`RecordCodecBenchmark` against 0.1, three alternating runs each, on a shared 32-core AMD EPYC host. The
first version was slower by 28% for a record of text scalars, 30% for ten nested records and 32% for a
map range (medians of runs). Four changes, measured only together, recovered that: names matched as
bytes in component order, method handles, no distinctness check of hash sets of scalars, and recognizing
a canonical `Instant` without formatting it.

The host then ran both versions in a fast and a slow mode, up to 1.9 times apart, so these ranges show
no difference but cannot resolve 10%. The fastest runs differ by -6% to +10% over all 18 operations.

| ns per operation, fastest to slowest run | 0.1 | Now |
|---|---|---|
| `get`, two fields | 973 to 1,735 | 1,070 to 1,407 |
| `get`, ten nested records | 2,374 to 4,563 | 2,569 to 3,641 |
| `create`, a set and a map | 1,472 to 2,250 | 1,621 to 1,998 |
| `set`, 2 KB of text | 3,721 to 6,342 | 3,814 to 5,359 |
| Map `put` | 1,304 to 2,413 | 1,332 to 2,295 |

Map operations came later, so 372fdc2 was timed again: three alternating runs of each version on each of four 4-core virtual
machines. Their speed varied by up to two thirds between runs, so the table has the fastest round of all twelve.

| ns per operation, 0.1 → now | `get` | `create` | `set` |
|---|---|---|---|
| Two fields | 951 → 914 | 363 → 321 | 1,021 → 971 |
| 2 KB of text | 1,856 → 1,991 | 1,677 → 1,672 | 3,261 → 3,305 |
| Text scalars | 2,042 → 1,602 | 762 → 700 | 2,382 → 1,973 |
| Ten nested records | 1,966 → 2,071 | 1,220 → 1,168 | 2,921 → 2,915 |
| A set and a map | 2,053 → 2,028 | 831 → 861 | 2,623 → 2,569 |

A sorted map's `get` went from 394 to 431 ns, and its `put` from 1,118 to 756. **A range of ten entries in a writable
transaction misses the aim of 10%:** 2,749 → 3,151 ns, or 15%, and 14 to 63% machine by machine.

The cause is the checksum that such a cursor takes of each entry, so that a server can refuse a write based on a faulty cache.
In a second series, the fastest rounds took 2,940 ns in 0.1, 3,308 now, and 2,950 without that line. Taking the checksum at the commit
instead would keep every scanned value in memory, or cover fewer entries, and the caller could change the bytes meanwhile. It stays.
A read-only snapshot takes no checksum.

## Package layout

`dev.tidemark.objects.codec` has the byte-level encodings. The record, scalar and key codecs stay above it. They need `Ref`, `SchemaException`, the
annotations, the array inside `Bytes` and the collections' constructors, whose documented package must also call them. So moving them would form a cycle,
or need a public interface to each of those internals.
