# Bug 13: historical connections exported incompletely and mixed two histories

**Found by** an independent model-written test of the ZODB storage.

**Symptoms.** `exportFile` on `db.open(at=...)` wrote 1 of 201 records without an error, when the
revisions had expired; an outage also dropped records. After a restore, one historical transaction read
one account from the abandoned history and another from the restored one.

**Causes.** `exportFile` ignores every failed load, and the storage's remedy covered `load` but not
`loadBefore`. `LOAD_AT` named no history, and ZODB's historical adapter reports no transaction boundaries.

**Fix.** A failed `load` or `loadBefore` puts an OID into `exportFile`'s queue whose hash raises the
error. Unlike the earlier failing record, that also works through wrappers and `DemoStorage`.
`before_instance` gives historical connections transaction boundaries, and `LOAD_AT` carries the
transaction's snapshot token. After a restore the open transaction raises, and the next one drops all
objects. As with a restored `Data.fs`, a lost serial then counts as a time and selects the restored state.

**Cost.** One request at each historical transaction's start; protocol version 3. A historical connection
reloads its objects after an agent's restart.

**Test.** `test_historical.py`.
