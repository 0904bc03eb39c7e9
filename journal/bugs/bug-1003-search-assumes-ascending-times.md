# Bug 1003: a search by time assumed that times ascend

- **Found by:** a model's independent test.
- **Symptom:** After one start with a clock that was 2 h ahead, `undo --since` undid three commits instead of one, and `beginAt(instant)` returned an old state.
- **Cause:** The binary search met the commit with the future time first, which hid the later ones.
- **Fix:**
  - `undo` compares the time of every matching commit with its position, up to the end of the log, and refuses a contradiction.
  - `changes --since` skips no commit whose TID is above the time, and omits those that are dated before it.
  - `TimeSearch` checks a page of commits on each side of its result. While the last TID leads its time, a second binary search finds the
    commits after the backward step, however many precede it.
- **Cost:** `undo --until` reads the matching commits after that time too. Times within the clock's error are refused, as a restore does.
- **Remains:** `beginAt(instant)`, `changes --until` and `history trim --before` miss a backward step if more than a page of commits (1,000, or
  256 KiB) lies between their result and the step, and the clock has since caught up with the TIDs. They then select too few commits. The TIDs
  after a step are 8 apart and leave no gap, so no probe of the TID range finds them. A scan of all later commits would, but makes `beginAt`
  linear in the log. The complete fix is to record backward steps in the replicated state and to send them to clients; it was not built.
- **Tests:** `WrongClockTest`. Expected failure: its `timeAfterALongRunWithAFastClockIsRightOrRefusedAfterTidsStopLeading`.
