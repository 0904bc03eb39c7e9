# Bug 140: a saved commit threw a plain exception after an `OutOfMemoryError`

- **Found by** an independent model-written test of the fix of [bug 42](bug-42-heap-or-descriptor-shortage.md), in 5 of 30 runs.
- **Symptom.** `commit` threw a `TidemarkException` without a commit ID, although it was saved. The manual says that such an exception
  means that nothing was saved.
- **Cause.** The future that the caller abandons, or whose stage fails with an `Error`, did not know that it belongs to a commit.
- **Fix.** A transaction keeps the ID of its latest attempt, and both paths report it in a `CommitOutcomeUnknownException`.
- **Cost.** One volatile write for each attempt.
- **Test.** `HeapShortageTest.lostResultOfCommitNamesItsId` covers the abandoned future; the failed stage has no test.

**The calling thread.** An independent model-written test of the clients then got a plain `OutOfMemoryError` from a saved commit, in 3 of 3 runs: the caller
allocates after the submission too. Such an `Error` now becomes a `CommitOutcomeUnknownException`, whose allocation is retried for 30 s. `CommitAttempts`
prevents any later attempt, so an `Error` without an ID means that nothing is sent. The first two versions still failed that test, with a `BootstrapMethodError` and an
`OutOfMemoryError`, probably because the handler's first run resolves classes and call sites; `connect()` now runs it once. A heap that stays full for those 30 s still gives
the `Error`. Tests: `errorInTheCallerAfterTheCommitWasSentNamesItsId` and `errorInTheCallerBeforeTheCommitWasSentCancelsIt`.
