# Bug 1090: `split` with a final counted group was refused

- **Found by:** a model's independent test of this release's fixes, with real processes.
- **Symptom:** `openCollection` refused `split("(\\r?\\n){2,}")`, which 0.4 accepted.
- **Cause:** The fix of bug 903 made only a final `+` or `*` possessive, and refused every other repeated group.
- **Fix:** A final `X{n,m}` is evaluated as `X{n}X{0,m-n}+`. Counted groups are accepted anywhere while the product of their bounds is at most 100.
- **Rejected:** A possessive `{2,}`. `(,,|,){2,}` matches `,,` only by undoing its first repetition.
- **Remains:** A final `{n,}` on a group with an anchor, a back reference or a special group is still refused. The JDK ends a loop at an empty
  repetition, so `(,|^){2,}` matches nothing at the start of `,a`, and its rewritten form would match the comma.
- **Cost:** None for other patterns. The rewritten pattern was not timed.
- **Tests:** `SplitPatternsTest`, whose generated patterns now have counted quantifiers. One of its lines asserted the bug.
