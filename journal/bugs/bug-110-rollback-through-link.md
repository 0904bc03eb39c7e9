# Bug 110: a rolled-back standalone server started through a symbolic link

- **Found by:** an independent model-written test of the fix of bug 10.
- **Symptom:** The server ran on an older copy of its data, without an acknowledged object, and issued its OID again.
- **Cause:** The disk marker compared the log's paths as text, and so took a link for a copy in another directory.
- **Fix:** It compares the directories' inodes, which covers links and bind mounts. If the marker's path no longer exists, as after a rename
  or in another mount namespace, the marker applies to a log whose `state` was last written under that path.
- **Failed attempt:** Comparing real paths missed bind mounts and renames. Applying the marker whenever its path is gone would let a deleted
  test copy block the original.
- **Limit:** A copy that last ran under a third path, or under 0.2, and is started under yet another equals such an original, and starts.
- **Cost:** `state` has one more trailing field, a hash of the path.
- **Test:** `RolledBackDirectoryTest`.
- **Replaced** by the rule of [bug 200](bug-200-moved-copy-escapes-rollback-check.md), under which no copy starts.
