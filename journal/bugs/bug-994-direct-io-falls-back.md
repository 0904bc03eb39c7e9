# Bug 994: `O_DIRECT` could silently use the page cache

- **Found by:** a model's reading of the code against the kernel's documentation. The loss itself was **not reproduced**.
- **Suspicion:** After a failed sync, the page cache has clean pages that the device lacks, and a restart must not trust them
  ([lost files](../lost-files.md)). There were two ways to do so. `tryOpenDirect` fell back to the cache after any `IOException`, such as a transient
  lack of descriptors. And Linux accepts `O_DIRECT` but uses the cache for encrypted, compressed and data-journaled files.
- **Shown:** The first: on ext4, an open that failed with `O_DIRECT` succeeded without it. For the second, `chattr +j` was not permitted on the test
  machine, so no such file was tested.
- **Fix:** Once a direct open has succeeded on a device, which a server's start checks, a failure there is thrown. Each start evicts the log, the change
  log and an incoming copy's change log from the page cache, so those reads reach the device on any file system.
- **Rejected:** Refusing a directory by `STATX_DIOALIGN`. It needs Linux 6.1 and a file system that reports it, and would stop deployments that work,
  on a check that could not be tested here.
- **Cost:** After a restart, the first reads of the change log come from the disk. A start opens each of those files once more.
- **Remains:** Eviction is advice, which the kernel ignores for pages that another process has mapped. On such files the scrubber still reads cached pages.
- **Test:** `DiskTest.failedDirectOpenDoesNotFallBackWhereDirectIoWorks` and `PageCacheTest`.
