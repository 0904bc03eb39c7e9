# Bug 1424: an idle database refuses outcome queries beyond 32,768 (open)

- **Found by:** the model that [limited the fences](../fence-limit.md), as that design's remainder.
- **Symptom:** After 32,768 queries of distinct commit IDs without any commit, the next gets `OVERLOADED`, also ten minutes later. Its client reports an unknown
  outcome. Any commit ends that.
- **Cause:** A fence expires only once the commit floor has passed its ID, and the floor stops at the last TID.
- **Fix:** None. The primary could save an empty commit to advance the TID; that was not tried.
- **Test:** `FenceLimitTest.idleDatabaseAnswersAQueryBeyondTheLimitOnFences`, which is expected to fail.
