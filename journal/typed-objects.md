# Typed objects

## Problem

Applications think in articles and index nodes. They need an API as short as a retry loop, decoded
objects that transactions can share, and two code versions running against one database during every
deployment. The options below were reasoned about, not built, unless they have numbers.

## Transactions are arguments

| Option | Verdict |
|---|---|
| Mutable objects with dirty tracking, as in ZODB | Each transaction needs its own copies, so every read decodes. Java needs bytecode rewriting for it |
| `ref.get()` through a thread-local transaction | Shortest to write. A lazy stream or a forked task silently reads another snapshot |
| **Immutable records and `tx.get(ref)`** | A `Ref` is a plain number, so one decoded object serves all transactions, and a snapshot has no write methods |

The decoded cache is keyed by OID and holds the version's `startTid`. A key of `(oid, startTid)` would
leave 50 dead versions a second of a frequently written node in the cache. The cost is that an old
snapshot decodes again. A read asks the client's index for the `startTid` first, so the lease check,
read tracking and invalidation all stay in one place.

Sharing needs deep immutability. Arrays are refused at registration, since copying them on every hit
would cost more than the hit. A compact constructor can still swap a decoded list for an `ArrayList`;
the decoder detects that and does not share the object. `set` encodes at once, so a caller's mutable
list cannot change a write afterwards.

## Unknown fields

A record has no room for fields that it does not declare.

| Option | Verdict |
|---|---|
| An `extras` component in every record | Every copy constructor must pass it on; forgetting loses data silently |
| Refuse every write to an object with unknown fields | Safe, but old code stops editing as soon as new code has touched an object |
| Merge the old and new CBOR by path | Attaches a list element's fields to another element after a reorder or removal |
| **A weak identity map, plus inheritance, plus refusal** | Chosen |

Fields follow their instance. At first a new instance also inherited from whichever record it replaced.
That gave one author another's email, so [exact values](exact-values.md) narrowed inheritance.

The first plan for renames was aliases alone. It fails with two live versions: new code writes the new
name, and old code reads its own field as absent. So a rename keeps the stored name, and aliases serve
a later two-step change of that name.

References carry CBOR tag 39, so old code can list the references inside a field that it cannot decode.

The codec uses Jackson's streaming CBOR API. Its data binding has no notion of the value being
replaced, which inheritance needs.

## The counter

The server never merges, so a counter must spread its writes. With 64 random stripes and 20 concurrent
writers, about a quarter of the additions would conflict (1 - (63/64)^19). Instead each running
transaction borrows a cell that its client has claimed. A cell returns to the pool with the client's
watermark and goes only to snapshots at or above it; otherwise a transaction would conflict with its
own client's previous commit. Claims expire by TID, so restarts do not grow the list. The test runs 12
writers without retries.

That separate commit caused a bug. A torture run with 400 clients reported three publications as
acknowledged but absent, while all indexes and all edits were right. Only publications use the counter.
When a claim's outcome was unknown, its exception left the caller's `run` with the claim's commit ID, so
`resolveCommit` could answer "saved" for a publication that was never sent. A claim's unknown outcome is
now an `UnavailableException`, which `run` retries. A test injects that fault.
