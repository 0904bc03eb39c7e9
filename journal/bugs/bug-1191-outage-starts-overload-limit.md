# Bug 1191: an outage of the standbys started the overload limit

- **Found by:** a model's independent test of the [overload control](../overload-control.md). No release had the bug.
- **Symptom:** At 200 requests a second, every fourth with `beginLatest`, a pause of both standbys for 5 s made 630 to 693 of 1,800 reads throw "The client is overloaded".
- **Cause:** Every wait for a snapshot counted in the queue of loads. `beginLatest` waited for the stalled log while the primary still served loads under the lease, so the queue grew while it was served.
- **Fix:** Only waits that need just a lease count. Those of `beginLatest`, `beginAtLeast` and `beginAt` do not. The case then failed no request.
- **Cost:** Behind a saturated link, the limiter does not see callers that wait in those three methods. Not measured.
- **Tests:** `OverloadedClientTest.waitForTheLatestSnapshotIsNotInTheLoadQueue` and `waitForACommitIsNotInTheLoadQueue`.
