# Bug 560: `undo --since --until` was refused while a subscription ran

- **Found by** an independent model-written test of jobs and subscriptions.
- **Symptom.** "Cannot undo: later commits wrote the same objects", naming the subscription's record. Selecting by label worked, and selecting by writer would have reverted the record.
- **Cause.** A subscription stores its position every second, so every period contains such a commit, and another follows it.
- **Fix.** The command omits commits with the subscriptions' label, like those of `gc`. Subscribing, resetting and deleting now have that label too: otherwise a restart of the application within the period would still be selected.
- **Test.** `HistoryCommandsTest.undoOfAPeriodOmitsTheCommitsOfSubscriptions`.
