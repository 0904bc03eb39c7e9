# Bug 814: after restarts, a copy waited 3.3 s for each transaction

- **Found by:** a model's independent test.
- **Symptom:** An increment of 10 transactions took 33 s, every time.
- **Cause:** A new primary assumes that pools hold every issued OID, and waits at each claim of a higher one. The copy claimed its reserved
  OIDs one transaction at a time.
- **Fix:** It claims the whole reservation, which the agent remembers. Without blobs, a resumed copy claims all issued OIDs at its start.
  Two increments then took 4.1 s and 0.3 s.
- **Remains:** `PooledOids` is unchanged. If both the primary and the agent restart during a full copy without blobs, it is slow until it is
  started again.
- **Cost:** A resumed copy still waits for one claim.
- **Test:** `test_copy_claims_all_reserved_oids_at_once`.
