# Bug 1152: ZODB's undo missed a link in a record without a reference list

- **Found by:** a model that read the fix of [bug 800](bug-800-undo-against-reachability.md).
- **Symptom:** Transformed records were copied without their wrapper, and so stored without lists. The undo of a creation then deleted an
  object that a later copied transaction had linked.
- **Cause:** The search chose the commits to read by their added references, which come from the lists. It also took a record that it could
  not parse for one without references.
- **Fix:** It parses the current record of every object that was written since. For one that it cannot parse it uses the stored list, and
  refuses if there is none. That deletes the tracking of possible referrers.
- **Rejected:** Reading only the commits that are marked as having an unknown list. Those of 0.4 have no such mark.
- **Cost:** The undo of a creation loads each object that was written since, once, before its vote. The earlier search already came close
  to that wherever commits share a container such as a catalog; this was not measured.
- **Also found:** `copyTransactionsFrom` raised `AttributeError` for a `MappingStorage`, whose transactions have no `extension_bytes`.
- **Test:** `test_undo_finds_a_link_that_no_reference_list_has`. `test_undo_reads_the_objects_of_a_commit_without_recorded_links` has a commit in the form of 0.1.
