# Bug 12: ZODB read stale objects after an agent's restart

**Found by** independent model-written tests of the ZODB storage.

**Symptoms.** A transaction lacked the worker's own saved commit. Separately, objects stayed stale
permanently if a signal handler interrupted the first transaction's start after the restart, and the
error handler loaded an object before `abort()`.

**Causes.** A stopping agent finishes its votes while its successor already serves, and the successor
took its own watermark as the snapshot. In the second case, the storage took any load as proof that
ZODB had dropped all objects.

**Fix.** A process remembers the highest TID that it has seen on a socket path, and sends it with each
request that reads at the watermark: `BEGIN`, `LOAD_AT` and `LAST_TID`. An agent that is behind catches
up first. Catching up once for each new connection would miss a commit that finishes after the connection
was made. The storage now invalidates the connection's cache itself, and forgets the invalidations
only afterwards.

**Cost.** The agent's protocol is version 3; those requests have 8 more bytes. The storage uses ZODB's
private `Connection._cache`.

**Tests.** `test_restarts.py`: `test_lagging_successor_of_an_agent_includes_the_workers_commit`.
`test_interruptions.py`: `prepare_begin_with_load_in_error_handler`.
