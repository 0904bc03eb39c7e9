# Bug 911: a withdrawal took the wrong collection after roots were exchanged

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** `access grant editor --collection live --role read` withdrew `draft`, and `access list` looked right.
- **Cause:** The command matched the name that was stored with the grant, which is only for display.
- **Fix:** It resolves a name to its current OID. A stored name counts only for a collection that has no name any more. The `access` commands print current names.
- **Cost:** The `access` commands read the collections' current names.
- **Test:** `AccessCommandTest.aWithdrawalAndTheListUseTheCurrentNamesOfCollections`.
