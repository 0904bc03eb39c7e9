# Bug 300: the log noticed its deletion first, and commits were lost

- **Found by** an intermittent failure of `LostFilesTest` on a busy host, and then reproduced on a server process.
- **Symptom.** A standalone server whose `log/` is deleted saves its commits in a checkpoint before it stops. Under commits of 8 MiB it stopped
  with `No such file or directory` instead, and `member recover` found none of 7 acknowledged commits.
- **Cause.** Only `FileMonitor`'s check, once a second, took that checkpoint. If the log created or renamed a segment first, its error stopped the
  server directly. The test met that while the first spare segment was still being prepared, we assume: its server's output was not kept.
- **Fix.** The components' fatal errors pass through `FileMonitor`. A missing file of the log runs the same check on the same thread, so the error can
  neither precede nor interrupt the checkpoint.
- **Test.** `LostFilesTest.standaloneServerSavesItsCommitsInCheckpointWhenItsLogIsDeleted`, with continuing commits.
- **Limit.** On a full disk that checkpoint waits for space, and the server reports the deletion only afterwards.
