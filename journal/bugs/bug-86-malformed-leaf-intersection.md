# Bug 86: an intersection over a leaf with unordered keys

- **Found by** coverage-guided fuzzing of `TreeFuzzer`, during the [speed work that did not land](../../experiments/unlanded-speed-work/README.md).
- **Symptom.** A server's intersection query over a node that a client had written with unordered keys looped forever, or threw an unchecked exception.
- **Cause.** `IntersectionCursor` relied on a binary search to advance, which need not move in an unordered leaf. `KeyIntersection`
  assumed that each key of a prefix's range is at least as long as the prefix.
- **Fix.** Each step drops the entry that it has compared. A key shorter than its prefix is a `MalformedTreeException`.
- **Cost.** None in format or protocol; not timed.
- **Tests.** `TreeFuzzerTest.intersectionEndsInALeafWithUnorderedKeys` timed out without the fix, and
  `keyThatIsShorterThanItsPrefixShowsAMalformedNode` failed.
