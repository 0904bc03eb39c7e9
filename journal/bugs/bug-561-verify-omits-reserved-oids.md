# Bug 561: `verify` reported no problem while every copy of the access policy was damaged

- **Found by** an independent model-written test of grants.
- **Symptom.** Three restarted servers refused every commit with `DAMAGED_RECORD`, and `verify` printed "0 problems". The refusal named an OID, but neither the policy nor the remedy.
- **Cause.** `verify` ended at the next unissued OID. The policy, the ZODB storage's state, the import marker and the retired set of `gc` have reserved OIDs above it. The scrubber did cover them.
- **Fix.** The last range also compares the reserved OIDs, so a resumed run does too. They add problems, but not to the count of objects, which stays that of an export. The refusal names `access reset`.
- **Test.** `DamagedPolicyTest`, which also covers the reset.
