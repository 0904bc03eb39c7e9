# Bug 74: other clients allocated OIDs below a claim

- **Found by** an independent model-written test of commits. Partly fixed.
- **Symptom.** After one client's `claimOids(5000)`, another created OID 2. A collision with the claimer's object is a conflict, and
  overwrites nothing.
- **Cause.** Only the claimer dropped its block of OIDs.
- **Fix.** Every claim is logged, also one of issued OIDs. A server announces the highest that it has applied before the next pong, and
  a client uses its block only under a lease. A claim so reaches other clients as a commit does: within a lease, or at `beginLatest`.
  A ZODB worker discards its own block at each transaction. A block is at most an eighth of what the transaction has allocated, so OIDs stay dense.
- **Cost.** One more log entry for a claim of issued OIDs, which now needs the `write` role too. A ZODB transaction asks the agent for each of its
  first 16 OIDs, instead of once for 64.
- **Test.** `ClaimedOidsTest.claimReachesOtherClientsWithTheirNextLease` and `test_oids.py`.
- **What remains.** The notice does not make the claim immediate. A client behind a silent partition cannot learn of it, and allocates
  until its lease ends. So either each create takes a round trip, or each claim waits for the longest lease, which servers do not know;
  the agent claims in every vote that creates chosen OIDs. A running ZODB transaction also keeps its block, and clients of 0.2 ignore
  the notice. Expected failure: `ClaimedOidsTest.noClientAllocatesAnOidBelowAClaim`.
- **No third way.** Take two runs in which a client with a block and a lease receives nothing, and in one of which a claim returns meanwhile. The client
  cannot distinguish them, so an allocation that waits for no reply returns the same OID in both. A claim that waits would only move those
  allocations before its return: the claimer would meet the same objects.
- **Failed attempt: no blocks** (`experiments/unpooled-oids/changes.patch`, on 11437997). Each allocation went through the log, and the expected
  failure passed. On three servers and a busy host, a transaction that creates 10,000 objects took 31.1, 24.4 and 27.3 s instead of 1.5, 0.8 and 0.7 s
  (alternating runs). A reservation protects an attempt for at most 20 s, so short transactions could starve such a batch. That breaks a promise
  in ordinary use, to avoid a conflict during an import.
