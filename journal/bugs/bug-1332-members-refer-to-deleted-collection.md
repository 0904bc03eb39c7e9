# Bug 1332: members of a deleted collection fail `verify`

- **Found by:** a model's independent test of the fix for bug 763.
- **Symptom:** `verify` exited with 4 until each former member was deleted, collected or stored again.
- **Cause:** Each member lists its collection as a reference.
- **Fix:** `verify` loads the holder of each dangling reference, and ignores the target if its header names it as the collection. A server reports only an object's first dangling reference, so the command checks that member's other references itself, with one request for each member that has any. Object 0 still reports a collection that is listed but missing.
- **Limit:** The map of members stays until `gc` collects it. Until then, `verify` reports its reference to a former member that has been deleted, as for any other garbage ([bug 1425](bug-1425-verify-reports-map-of-former-members.md)).
- **Cost:** `verify` loads the holder of each dangling reference, in batches of 1,024. Not timed.
- **Test:** `FormerMembersTest`.
