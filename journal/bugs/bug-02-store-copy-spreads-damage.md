# Bug 2: a store copy spread damage

**Found by** independent model-written tests of replication and storage. One bit flipped on the primary, both standbys were
replaced, and the object was lost on all three servers. A damaged index file replaced a standby's intact state.

**Cause.** A chunk's SHA-256 proves only that it equals the source's bytes. Nobody checked the records, and the primary was the only source.

**Fix.** `CopyVerifier` reads the checkpoint, the change log's state, the manifest, the index and every record before the copy is
marked complete. It repairs current records from the receiver's old state or any member. Other damage makes `CopySourceSelector`
choose another source. The list of members comes from the primary, since the receiver's may be old.

**Rejected.** Refusing a damaged copy would block every replacement once one record is damaged everywhere, and waiting for a silent
member would block the replacement of a dead one. Such a record is logged and stays damaged. Bug 111 covers superseded records, change records and silent voters.

**Cost.** The receiver reads the copy once more before it serves.

**Tests.** `DamagedCopyTest`, `CopySourceSelectorTest`, `StoreVerifierTest`.
