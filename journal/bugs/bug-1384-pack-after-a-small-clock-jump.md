# Bug 1384: a pack keeps less after a small jump of both clocks (open)

- **Found by:** the model that wrote the fix of [bug 1150](bug-1150-pack-trusts-the-callers-clock.md), as its remainder.
- **Symptom:** The caller's and the servers' clocks both jump forward by less than a tenth of a pack's age plus 10 minutes. The pack ends the undo of commits
  that are up to that much younger than its age, and collects what was unreachable then.
- **Cause:** Only the servers' running time reveals such a jump. Its samples err by 7%, and it omits each restart, so the storage allows that tolerance.
- **Fix:** None yet. Without the tolerance, an exact `pack(t)` would keep more than it was asked to, and ZODB's tests need it exact. A smaller one needs finer
  samples in the replicated state, and a restart would still look like a jump.
- **Test:** `test_pack_keeps_its_age_if_both_clocks_have_jumped_by_minutes`, expected to fail.
