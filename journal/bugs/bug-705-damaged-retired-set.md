# Bug 705: a damaged retired set let a commit link half-deleted garbage

- **Found by:** the known issues of release 0.4, reproduced by a model's independent test.
- **Symptom:** A standalone server was killed in a sweep, and one bit of its retired set changed. A commit then linked an object whose target was deleted.
- **Cause:** `CollectionRun.resumeSweep` dropped the guard together with the unreadable set.
- **Fix:** The primary repeats the run, whose garbage includes the lost set, and replaces the set in one commit. Until then it delays each vote that
  writes or links an object which is older than the retirement and not yet marked. A refused marking is repeated every 10 s. The object that caused the
  refusal is marked, so it can be replaced.
- **The snapshot:** Marking at the retirement's TID would delete what `--keep` had kept, and marking at the horizon would keep half-deleted objects. So the
  retirement's commit now has the snapshot in its metadata. The retirement's TID is used only if that record is lost too, or is from release 0.4.
- **Rejected:** Sweeping referrers first, which cycles prevent. Holding the horizon during the sweep, which must be able to wait for `history trim`.
- **Cost:** After such damage, commits on old objects wait for the marking to reach them.
- **Test:** `CollectionGuardsTest.damagedRetiredSetKeepsItsGuardUntilANewMarkingEnds`.
