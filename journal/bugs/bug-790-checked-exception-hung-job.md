# Bug 790: jobs never returned after a checked exception

- **Found by:** a model's independent test.
- **Symptom:** `updateAll` and `insertAll` waited forever after the function or the stream threw an undeclared `IOException` on a worker
  thread, as Kotlin or Lombok code can.
- **Cause:** `ParallelLoop` caught only `RuntimeException` and `Error`, so the worker died without reporting its iterations.
- **Fix:** It catches every `Throwable` and throws it unchanged on the calling thread, as its serial path does. That covers the progress
  listeners. `updateAll` names the member for a checked exception too.
- **Cost:** None.
- **Test:** The two tests of checked exceptions in `JobOutcomeTest`.
