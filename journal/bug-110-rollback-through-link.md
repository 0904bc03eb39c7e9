# Bug 110: a rolled-back standalone server started through a symbolic link

- **Found by:** an independent model-written test of the fix of bug 10.
- **Symptom:** The server ran on an older copy of its data, without an acknowledged object, and issued its OID again.
- **Cause:** The disk marker compared the log's paths as text, and so took a link for a copy in another directory.
- **Fix:** It resolves symbolic links first. A bind mount still counts as another directory.
- **Cost:** None.
- **Test:** `LinkedLogDirectoryTest`.
