# Bug 925: the undo of a job was refused after `deleteJob`

- **Found by:** a model's independent test, on the released programs.
- **Symptom:** `tidemark undo --label 'job NAME'` reported later writes of the job's progress objects.
- **Cause:** The commit of `deleteJob` had no label, so the command did not select it.
- **Fix:** It has the job's label, like every other commit of the progress. A deletion by a client of 0.4 still needs `--tid`.
- **Cost:** None.
- **Test:** `BulkUpdateTest.undoingItsLabelRevertsADeletedJob`.
