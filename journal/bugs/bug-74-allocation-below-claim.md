# Bug 74: other clients allocated OIDs below a claim

- **Found by** an independent model-written test of commits. Fixed in two steps.
- **Symptom.** After one client's `claimOids(5000)`, another created OID 2. A collision with the claimer's object is a conflict, and
  overwrites nothing.
- **Cause.** Only the claimer dropped its block of OIDs.
- **Fix.** Every claim is logged, also one of issued OIDs. A server announces the highest that it has applied before the next pong, and
  a client uses its block only under a lease. A claim so reaches other clients as a commit does: within a lease, or at `beginLatest`.
  A ZODB worker discards its own block at each transaction. A block is at most an eighth of what the transaction has allocated, so OIDs stay dense.
- **Cost.** One more log entry for a claim of issued OIDs, which now needs the `write` role too. A ZODB transaction asks the agent for each of its
  first 16 OIDs, instead of once for 64.
- **Test.** `ClaimedOidsTest` and `test_oids.py`.
- **What remained.** The notice does not make the claim immediate. A client behind a silent partition cannot learn of it, and allocates
  until its lease ends. So either each create takes a round trip, or each claim waits for the longest lease, which servers do not know;
  the agent claims in every vote that creates chosen OIDs. A running ZODB transaction also keeps its block, and clients of 0.2 ignore
  the notice. 
- **No third way.** Take two runs in which a client with a block and a lease receives nothing, and in one of which a claim returns meanwhile. The client
  cannot distinguish them, so an allocation that waits for no reply returns the same OID in both. A claim that waits would only move those
  allocations before its return: the claimer would meet the same objects.
- **Failed attempt: no blocks** (`experiments/unpooled-oids/changes.patch`, on 11437997). Each allocation went through the log, and the expected
  failure passed. On three servers and a busy host, a transaction that creates 10,000 objects took 31.1, 24.4 and 27.3 s instead of 1.5, 0.8 and 0.7 s
  (alternating runs). A reservation protects an attempt for at most 20 s, so short transactions could starve such a batch. That breaks a promise
  in ordinary use, to avoid a conflict during an import.

## The claim waits

The promise is about allocations after the claim's return, so waiting does keep it. The servers need not know the clients' leases if a pool has a lease of its own.

- **Fix.** A client uses its pool for 3 s after an answered ping, whatever its lease; later it asks for exact counts. The primary tells the claimer to wait 3.3 s. `PooledOids` omits the wait if no
  other client can hold a claimed OID, so an import or a series of claims waits at most once. A new primary assumes that any client can.
- A ZODB worker's block lasts 10 ms instead of a transaction, and the agent waits that out after its own claims.
- **Found on the way.** The agent skipped the claim of any OID below the database's next one, although its own pool could hold it. It now skips only OIDs that it has handed out or claimed.
- **Rejected: blocks that expire 3 s after their allocation.** That needs no notice, but a client that creates a few objects a second would pay a log entry every 3 s, inside a transaction.
- **Rejected: acknowledgments by all clients.** They would end the wait after about a second, but need a protocol across all servers.
- **Cost.** A ZODB worker that creates 10,000 objects in a transaction took 60, 61 and 67 µs of CPU for each, against 53, 63 and 63 with 0.3. With 11 objects it took 85, 78 and 86 µs, against
  71, 94 and 91. The runs alternated on a busy host, and include the release's other changes.
- **Tests.** `ClaimedOidsTest`, `PooledOidsTest`, `OidPoolLeaseTest` and `test_oids.py`.
