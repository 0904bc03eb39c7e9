# Bug 53: one flipped bit in the index or manifest lost a standalone store

**Found by** an independent model-written test of the documented limits. Every segment was intact, but neither a start nor `member recover` succeeded.

**Cause.** The manifest, the index files and the checkpoint had checksums but no redundancy.

**Fix.** Each has a mirror. A read takes the first intact copy, for the index chunk by chunk. The mirror of a manifest or checkpoint is written
first, so it is never older, and a start makes both equal before it deletes anything. Older stores get their mirrors at the first start.

**Rejected.** An index rebuilt from the segments could be wrong: compaction drops the record of a delete while an older version remains, and a reused file
has old records in its tail. **Failed attempt.** The first version's start deleted the index mirrors as obsolete files and copied the damaged file again.

**Cost.** Twice the index on disk, 16 to 30 more bytes per object, and five more syncs per checkpoint. No commit waits for them. The formats are unchanged.

**Tests.** `MirrorTest`, `StateDirectoryTest`. The tests of a state that cannot open now damage both copies.
