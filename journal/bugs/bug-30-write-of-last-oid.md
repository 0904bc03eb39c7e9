# Bug 30: a write of the last OID blocked the database

**Found by** an independent model-written test of invalid requests.

**Symptom.** An application stored an object at the unallocated OID 2^40 - 1. Every load and commit of
every client then failed as during an import.

**Cause.** That OID is the import marker, and every commit was exempt from its allocation check.

**Fix.** `ImportGuard` refuses a store of the marker unless the commit has the label of one of the two
import commands. Any commit may still delete it, which repairs a database that 0.2.0 left in this state.
The rule stops mistakes. A client with the write role can still start an import on purpose.

**Cost.** The label of `tidemark import` changed from `import`, which an application might use, to
`tidemark import`. The command of 0.2.0 gets a refusal that names the release it needs.

**Test.** `TransferTest.applicationCannotStoreTheMarkerButCanDeleteIt`.
