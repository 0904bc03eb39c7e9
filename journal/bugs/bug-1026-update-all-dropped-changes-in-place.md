# Bug 1026: `updateAll` dropped changes that its function made in place

- **Found by:** a model's independent test.
- **Symptom:** With a record whose constructor copies a list into an `ArrayList`, `a -> { a.tags().add(tag); return a; }` changed 0 of 10
  members, and the job finished. The same function in `update` changed all.
- **Cause:** The job compared the result with the instance that the function had changed.
- **Fix:** If the decoded member has a mutable collection, the result is compared with a second decoding.
- **Cost:** One more decoding for each such member, and none for immutable ones. Not timed.
- **Test:** `JobOutcomeTest.aChangeInPlaceIsSaved`.
