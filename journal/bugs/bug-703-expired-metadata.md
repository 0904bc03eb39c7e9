# Bug 703: a current ZODB revision loses its user, description and extension (open)

- **Found by:** a model's independent test.
- **Symptom:** After a restore, or once the change log has dropped the commit, `history()` returned the values of an anonymous commit.
- **Cause:** They are only in the commit's record, and the agent answered alike for an empty and an absent one.
- **Fixed:** The two differ now. `history`, `iterator` and export give the description `(not retained)` and the extension
  `tidemark_expired`. Raising instead would end Zope's history page for every object older than a day.
- **Open:** The values are still lost. Two designs were considered, and neither was built. A header in each record repeats up to 256 KiB for
  every object of a commit, and workers of 0.4 cannot read it. A small blob for each commit, named in its records' reference lists, is
  invisible to 0.4 and is collected. But it adds an object to each commit, which stays for good where no pack collects ([bug
  805](bug-805-pack-without-collection.md)); a pack of 0.4 removes the references; and a split copy cannot allocate its OID. That design is
  the one to try, after 805.
- **Test:** Expected failure: `test_current_revision_keeps_them_after_a_restore`. It fails outright if the entry looks anonymous.
