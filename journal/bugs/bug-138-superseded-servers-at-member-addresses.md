# Bug 138: a cluster recovered at the old addresses did not retire the old servers there

- **Found by:** an independent model-written test of the fix for bug 51.
- **Symptom:** Two superseded servers started before the recovered one, and still acknowledged commits 20 s after its start.
- **Cause:** `RecoveryFence` sent no request to an address that is also a member of the new cluster.
- **Fix:** It calls every superseded address. The request names the old cluster's ID, so a new member refuses it.
- **Cost:** The members of such a cluster open four connections a second to each other until `replication.superseded_servers` is deleted.
- **Test:** `SupersededServersTest.servingMajorityRetiresAtTheAddressesOfItsSuccessorsMembers`.
