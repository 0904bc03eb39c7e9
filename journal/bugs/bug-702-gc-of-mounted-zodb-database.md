# Bugs 702, 701 and 717: a collection deleted what a mounted database referred to

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** Another ZODB database got `POSKeyError` after `tidemark gc` (702), after a default pack that followed `tidemark export` and `import` (701),
  and after a default pack of a database that was only ever mounted read-only (717).
- **Cause:** The guard was one flag that only Python's `pack` read. An absent state read as "never mounted", and a failed or read-only write of the flag
  was ignored.
- **Fix:** Unknown means refuse, and the primary checks. `ZodbChecks` reads the state at the start of a run and after each catch-up, the last of which
  precedes the retirement. It refuses if the state says mounted or copying, is damaged, has an unknown format, or is absent while object 0 is a ZODB record.
  `--ignore-zodb-state` overrides that. In Python, an absent state beside an existing root means mounted, and the first commit stores that. A mount writes
  the flag also for a read-only storage, raises if it cannot, and writes it again in a restored cluster.
- **Protocol:** `CollectGarbage` has a tagged field with two flags. If it is absent, a request with verified references counts as a pack, so the agent of
  0.4 keeps working. The agent's own protocol is unchanged: a pack overrides the primary's check, and the worker checks again in the commit that precedes it.
- **Rejected:** Requiring `pack-gc true` everywhere, after which ordinary packs would stop freeing space.
- **Cost:** A database from release 0.3 or from an export of 0.4 needs `pack-gc true`, even if it was never mounted. Later exports
  [carry the state](bug-1153-export-omits-zodb-state.md). A site whose agent has only the role `read` cannot be the first to mount a database.
- **Remains:** A `Data.fs` has no place for the flag. Its import counts as never mounted until the mounting site has opened it.
- **Tests:** `CollectionGuardsTest` (each state on the primary), and `test_collection.py` (the command and pack on mounted, read-only, restored, imported
  and copied databases).
