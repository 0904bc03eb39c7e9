# Bug 91: an export with OIDs in the last quarter could not be imported

**Found by** an independent model-written test of the operator's commands.

**Symptom.** After the highest permitted claim and one create, `export` succeeded and every `import` was refused.

**Cause.** The import claimed up to the source's next OID, and a claim cannot enter the last quarter.

**Fix.** It claims up to the limit and allocates the rest, as the source did. `tidemark-zodb import` still
refuses such OIDs, before it stores anything.

**Cost.** Two requests for each million OIDs above the limit. Beyond 2^28 of them the primary's budget of
unused OIDs (bug 30) throttles the allocations, so such an import can take days before its first commit.

**Test.** `TransferTest.importsOidsAboveTheLimitOfClaims`.
