# Bug 712: a restore, or an export and import, accepted revoked certificates again

- **Found by:** a model's independent test of release 0.4; the manual stated it.
- **Symptom:** The usual answer to a leak is to revoke and then restore to before the bad commit. The leaked certificate then committed again.
- **Cause:** The policy is an ordinary object, which a restore rolled back and an export omitted.
- **Fix of the restore:** `PolicyRestorer` reads the policy's versions after the target, from the base before it is rewound and from the later increments. It
  stores the union of their revocations, and the intersection of the target's and the last grants, above the backup's last TID.
- **Fix of the import:** The manifest of an export has the policy, and `import` intersects it with the target's before its first write. The importing name keeps its rights.
- **Rejected:** The newest policy alone, which may be an intruder's. The intersection of all later grants, which would make a short withdrawal permanent. A new
  version of the export's format, which the `import` of 0.4 would refuse for every database.
- **Cost:** `restore --to` also reads the increments after its target. An import that changes the policy needs the role `admin`.
- **Remains:** A damaged increment after the target gives a warning, not a refusal, since it may be the reason for that target. `member recover` loses a change
  of the policy with the other lost commits.
- **Test:** `AccessGuardsTest`.
