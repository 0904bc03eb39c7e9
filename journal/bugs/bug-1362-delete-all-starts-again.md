# Bug 1362: the manual omitted that `deleteAll` starts again after its snapshot has expired

- **Found by:** a model's independent test, with a paused process, `history trim` and a `retryTimeout` of 3 minutes. The call deleted 100
  members that had begun to match during the pause.
- **Cause:** [The restart](../work-bounded-by-bytes.md) is deliberate, and ignores only members that were created since. The sentence that 0.5 added
  to the manual had no exception. Release 0.4 deletes such members without any fault, and promises nothing else.
- **Change:** The manual states the exception. Each deleted member matches the query when it is deleted.
- **Not chosen:** `IncompleteJobException`, whose remedy is a second call, which deletes the same members.
- **Cost and test:** The code is unchanged. `BulkDeleteTest` covers the restart.
