# Bug 264: one commit by a client with an unset clock disabled `restore --to TIME`

- **Found by** an independent model-written review of the tests that the fix of [bug 57](bug-57-slow-standalone-clock.md#each-commit-carries-its-clients-time) deleted.
- **Symptom.** A standalone server recorded a client's time of 1970. Every time before that commit then lay between the two times, and needed a TID.
- **Cause.** Release 0.3 ignored readings before 2001 or after 5138. That check and its test were deleted with `ClientClocks`.
- **Fix.** The server records no such time. That client's clock is certainly wrong, so the promise already depends on the server's.
- **Test.** `ClientTimeTest.implausibleTimeIsNotRecorded`. The other cases there cover the wait for locks and a late finish.
