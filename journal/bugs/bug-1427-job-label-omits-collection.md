# Bug 1427: the manual did not say that a job's label is the same in every collection

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** `tidemark undo --label 'job NAME'` reverts the jobs of that name in all collections.
- **Cause:** A job's name identifies it within its collection, but its label has only the name. The command selects every commit with the label, as documented.
- **Fix:** The manual says so, and names `--since` and `--until`. The code is unchanged: with another label, the documented command would miss the commits of one release.
- **Cost:** None.
- **Test:** None, since no behaviour changed.
