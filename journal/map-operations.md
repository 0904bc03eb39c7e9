# Map operations

## Problem

Clients wrote whole B+tree nodes back, so two transactions conflicted whenever they touched one leaf. Any two articles
share a common word, and every append to the date index shares the last leaf. Publishing with a word index and a date
index reached 15 to 36 commits a second however many writers there were, and appends to one map about 380. Retries and
reservations only order the losers. Counters avoided the problem with a cell per writer, whose claims were commits of
their own: they leaked, conflicted with their own transaction, and left references to cells that never existed.

## Decision

Clients send operations on keys, and every server applies them to the same tree. The result is ordinary versions with
an ordinary invalidation, so the cache protocol did not change. The rules M0 to M4 are in `docs/consistency.md`.

| Question | Options | Chosen, and why |
|---|---|---|
| How operations travel | A new field of the vote, the log entry and the staged parts; or a write of the root whose envelope has the kind `MAP_WRITE` | The write. Chunking, staging, compression, checksums, forwarding and the size limits apply unchanged |
| How a server knows a node | A registry of maps in the replicated state; an OID range; a kind in the envelope, mirrored in the index | The kind. A registry grows with the number of maps. A range cannot hold the root, whose OID the client needs before its commit, and an import would have to claim it. Repair, store copy and rewind copy envelopes, so they keep the kind without knowing of it |
| Where node OIDs come from | Logged blocks, granted ahead by the primary; or the one counter, with clients' blocks also chosen at apply | The one counter. Blocks need an upper bound on the splits of every commit in flight. An allocation already waited for apply |
| Replay with the store ahead | Record each commit's changed nodes somewhere durable; or evaluate again at the previous TID | Evaluate again. The store's horizon now follows the durable checkpoint, which delays reclamation by one checkpoint interval |
| Locks on keys | A table of byte keys; or 62-bit hashes in the existing lock table | Hashes. A collision costs a wait or a retry, never a missed conflict |
| Locks on ranges | One exclusive lock per map for any vote with a range; or comparing the votes in flight | Comparing. One lock per map would run all serializable transactions of a map one at a time. Votes without ranges are never compared |
| Memory of writes | Two large generations, as for references; or 32 small ones | Small ones. A vote searches only the generations after its snapshot, nearly always one, which stays in the CPU's cache |

## The handover

Stored maps consist of plain objects, which any client may write. Three designs were considered.

1. **No handover:** a node becomes the servers' when they first rewrite it. That costs nothing for a large map, but a
   plain write that is validated while an operation on the same leaf is in flight overwrites the operation's result.
   Closing that needs apply to reject commits, and then a granted vote can fail.
2. **One commit that only sets flags.** It is limited to a million nodes, and the flags are no versions, so backups and
   repair would have to carry them separately.
3. **Verify, then rewrite the verified versions in batches, the root last.** Chosen. Each batch is an ordinary commit
   with explicit read TIDs. It writes the map once more, and invalidates its cached nodes.

A handover can be interrupted, so a tree may have both kinds of nodes. The first draft could not tell such a node from a
node of another map that a copied root points to, and two maps would then have corrupted each other. Each node now
lists its root as its last reference.

The transaction that triggers a handover waits for it. Treating the handover as a write of every key would have made
that transaction conflict although nobody wrote its key, so the memory of writes records the TID of the newest verified
node instead.

## Splits

The application of operations is part of the log's format, and a test pins its result. A node that overflows by an
operation in its last eighth is split at seven eighths. Ascending keys, and the postings of a frequent word, then leave
their leaves more than 80% full instead of half full.

## Checks

The simulation has an oracle of keys and values that knows nothing about nodes, except that every server and every replay
must store the same ones. Its first 1,500 runs found one bug: a vote read a root's TID and then its kind, and a delete in
between turned a conflict into a refusal as invalid. 15,000 runs were then clean.

Ten bugs were planted one at a time, and the simulation ran from seed 1 until its tenth violation.

| Rule | Planted bug | Runs for ten violations |
|---|---|---|
| M0 | The handover stores an empty node | 15 |
| M1 | Additions are not remembered | 165 |
| M1 | `clear` ignores recent writes | 79 |
| M2 | Keys are not locked | 119 |
| M2 | Checked ranges are not locked | 193 |
| M2 | Eviction leaves the floor | 555 |
| M2 | A failover leaves the floor | 122 |
| M3 | A serializable cursor's range is not checked | 48 |
| M4 | A replay reads the current nodes | 99 |
| M4 | The store's horizon does not wait for the checkpoint | 2,680 |

Runs in which a standalone server's disk is rolled back have no maps. Such a server issues OIDs again, and the oracle
would take a node for an application's object.
