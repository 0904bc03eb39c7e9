# Bug 902: a client's label hid its commits from `undo --writer`

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** A commit with the label `tidemark gc` stayed, and the undo exited with 0.
- **Cause:** The command recognized housekeeping by six labels, which any client could set.
- **Fix:** `HousekeepingCommits` believes a label only if the commit has no writer, or wrote what the label states: chunks, unchanged data, or subscriptions' records.
  The primary refuses its own three labels from every certificate, and those that `Marker` and `UndoPlan` trust from limited names.
- **Rejected:** Only refusing labels. Blob uploads and subscriptions are commits of ordinary clients, and a leaked certificate with full rights is the main use of this undo.
- **Cost:** A few round trips for each selected commit of a blob upload or a correction of references, and for the first of each subscription.
- **Remains:** A name with full rights can still give those labels to `Marker` and `UndoPlan`; it can also run `gc` and `undo` itself. Without TLS, labels are believed.
- **Test:** `AccessCommandTest.noLabelHidesACommitFromTheUndoOfItsWriter`.
