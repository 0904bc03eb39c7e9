# Bug 995: a full btrfs made workers read stale objects

- **Found by:** a model's reading of the libraries' documentation, and then reproduced with processes.
- **Symptom:** With the socket on a btrfs of 128 MiB that was filled, another host changed 3,000 objects. After space was freed, a worker's
  next two transactions saw 0 and 10 of those changes. While it stayed full, the worker got no answer.
- **Cause:** A store to the mapped table needs a new block there, and faults. The JVM throws `InternalError`, and the client logs a
  listener's failure and continues. The commit reached neither the table nor the list of changes.
- **Fix:** The agent creates no table on a file system that copies on write. A fault on any other ends the agent: it cannot revoke the lease
  in a page that it cannot write.
- **AArch64:** The reader's last check may run before its copy there. That was not reproduced, for lack of such a machine. Python has no
  fence, so the storage maps the table only on x86-64.
- **Cost:** On those file systems and processors every load is a request. The JVM may deliver the error later than the store, so the exit is
  only a second defence, for example under an overlay on btrfs.
- **Test:** `test_fault_in_the_table_loses_no_invalidation`, and `test_processor_that_reorders_loads_uses_the_socket`. The list of file
  systems has no test, and was tried on btrfs only: the worker saw all 3,000 changes.
