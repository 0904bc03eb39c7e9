# Bug 1332: members of a deleted collection fail `verify` (open)

- **Found by:** a model's independent test of the fix for bug 763.
- **Symptom:** `verify` exits with 4 until each former member is deleted, collected or stored again.
- **Cause:** Each member lists its collection as a reference.
- **Fix:** Not attempted.
- **Case:** `known-bugs/cases/MembersOfDeletedCollectionFailVerify.java`.
