# Bug 581: workers of another user could not open blobs

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** With `--socket-group`, `Blob.open` raised `PermissionError` for a member of the group if the cache directory's parent had not existed,
and from a deletion of the cache directory until the agent's restart. The agent logged nothing.

**Cause.** The agent granted traversal once, and only of the cache directory. The client created the parents with mode 0700, and so did a download after a deletion.

**Fix.** Each directory that the agent creates on the path to its blobs lets the group traverse it. The agent creates them before its client starts.

**Test.** `test_group_may_traverse_each_directory_that_the_agent_creates`.
