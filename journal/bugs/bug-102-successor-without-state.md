# Bug 102: a restored server started without its state

- **Found by:** a model's reading of the startup code; the test reproduced it.
- **Symptom:** A successor's server directory that was deployed without `data/state` started on an empty state.
- **Cause:** A missing checkpoint means a new database. A successor's log starts from its ancestor's data, so a replay does not bring that data back.
- **Fix:** A directory whose cluster ID differs from its database ID needs a checkpoint at its first start, and at every start if it is standalone. Otherwise the server exits with 4.
- **Cost:** None.
- **Test:** `InterruptedRecoveryTest.successorWithoutItsStateDoesNotStart`.
