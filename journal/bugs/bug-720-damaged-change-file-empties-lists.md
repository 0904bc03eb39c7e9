# Bug 720: one server's damaged change file silently emptied lists of revisions and commits

- **Found by:** a model's independent check of recorded requests, on release 0.4.
- **Symptom:** Through that server, `listRevisions` of a key, `listLatestCommits` and `tidemark changes` were empty, and an undo was refused as final.
- **Cause:** `ListCommits` read only the local change log and reported its floor, which clients took for expiry.
- **Fix:** `ListCommits` takes the path of the other reads of the change log. If the server lacks unexpired records, a peer answers (`history.list`), and
  an unavailable peer gives `UNAVAILABLE`. A reply's floor is the cluster's, unless no server has the range. A backward list that ends at such a floor
  above the horizon throws. `findTidAt` notices that floor too, and `tidemark changes` checks its first page. The undo command's own guard is deleted.
- **Same mistake:** `listRevisions` of an object was empty if a trim passed its first read; that read now throws. Later reads get
  `SnapshotTooOldException` only below the horizon or before an import, where the list rightly ends.
- **Unchanged:** A feed reports a deletion without its previous value if that is damaged on every server. A deletion is the remedy for such damage, so an
  exception would stop the feed for good.
- **Cost:** One more request at the end of a backward list whose log has expired. A peer of release 0.4 lacks the command, and counts as unavailable.
- **Test:** `DamagedChangeLogTest.historyReadsNeverTakeDamageForExpiry` runs each read with 0 to 3 damaged servers.
