# Bug 91: an export with OIDs in the last quarter could not be imported

**Found by** an independent model-written test of the operator's commands.

**Symptom.** After the highest permitted claim and one create, `export` succeeded and every `import` was refused.

**Cause.** The import claimed up to the source's next OID, and a claim cannot enter the last quarter.

**Fix.** Servers accept such a claim while the import marker exists, and both imports create the marker first.
The first fix allocated the rest instead, which the budget of unused OIDs (bug 30) throttles to days beyond 2^28.
`tidemark-zodb import` refuses only the last 2^30 OIDs, which no client can have.

**Cost.** One more commit in a ZODB import with such OIDs.

**Tests.** `TransferTest.importsOidsAboveTheLimitOfClaims` and `markerSuspendsAllocationsAndPermitsClaimsAboveTheLimit`;
`test_transfer.py`: `test_imports_oids_above_the_limit_of_claims`.
