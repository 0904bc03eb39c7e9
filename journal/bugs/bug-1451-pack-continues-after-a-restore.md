# Bug 1451: a pack continued into a restored cluster, and deleted reachable objects

- **Found by:** a model's independent test, by reading release 0.4; reproduced later on real processes.
- **How it showed:** A cluster was restored while `pack` ran, from a backup that preceded the pack's corrections of reference lists. The
  pack returned normally, and an object that the root refers to raised `POSKeyError`.
- **Cause:** Each step of a pack took a new snapshot or none, and reconnected to a restarted agent. So it recorded "verified" in the
  restored cluster, and collected there by the uncorrected lists. Only a single collection inside one agent noticed a restore.
- **Fix:** A pack holds one snapshot, and moves it to the latest TID before each commit of the state and each request for the collection.
  The move fails if the previous snapshot is not in the current history.
- **Not chosen:** A snapshot in the `PACK` request, which needs a new opcode. One fixed snapshot, which would hold all history for the
  pack's duration, and expire after `history.max_snapshot_age`.
- **Remains:** The check and the request are two messages. A restore would have to start and end between them, within the agent's
  `unavailableTimeout`.
- **Cost:** Two requests to the agent for each state commit, and for every 2 s of a collection. Not timed.
- **Test:** `test_pack_history.py` restores after each of three steps. All three lost the object without the fix.
