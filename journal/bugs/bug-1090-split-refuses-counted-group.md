# Bug 1090: `split` with a final counted group is refused (open)

- **Found by:** a model's independent test of this release's fixes, with real processes.
- **Cause:** The fix of bug 903 makes only a final `+` or `*` possessive, and refuses every other repeated group.
- **Next:** A possessive `{2,}` can match differently, because the second repetition may need the first to be undone. Writing out the
  required repetitions avoids that. A small upper bound is safe anywhere.
- **Test:** `known-bugs/cases/SplitRefusesFinalCountedGroup.java`, an expected failure.
