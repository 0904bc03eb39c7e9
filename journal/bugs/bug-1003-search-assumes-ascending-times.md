# Bug 1003: a search by time assumed that times ascend

- **Found by:** a model's independent test.
- **Symptom:** After one start with a clock that was 2 h ahead, `undo --since` undid three commits instead of one, and `beginAt(instant)` returned an old state.
- **Cause:** The binary search met the commit with the future time first, which hid the later ones.
- **Fix:**
  - `undo` compares the time of every matching commit with its position, up to the end of the log, and refuses a contradiction.
  - `changes --since` skips no commit whose TID is above the time, and omits those that are dated before it.
  - `TimeSearch` checks a page of commits on each side of its result. While the last TID leads its time, a second binary search finds the
    commits after the backward step, however many precede it.
  - That still missed a step with more than a page of commits between it and the result, once the clock had caught up with the TIDs. The TIDs
    after a step are 8 apart and leave no gap, so no probe finds them. From format level 4 on, the replicated state has each step
    (`ClockHistory`), and the first reply of a search carries them in a tagged field. A time between the two ends of a step is refused.
    Outside all steps, "dated up to the time" holds for a prefix of the commits, so the binary search is exact.
  - A step counts from the latest time since the previous one, so that corrections below 1 s add up. It reaches back to the earliest disputed
    time before it, because a standalone server accepts a corrected wall clock only after 10 minutes. Of more than 256 steps, the oldest merge.
- **Rejected:** A scan of all later commits makes `beginAt` linear in the log. A pointer to the last step in each commit record costs bytes in every commit.
- **Cost:** 22 to 54 ns for each applied commit (five loops of 10 million, on a busy machine), and 20 bytes of the checkpoint plus 24 for each step. `undo --until` reads the matching commits after that time too. Times within the clock's error are refused, as a restore does.
- **Remains:** A step that 0.4 logged has only the checks of pages, until it leaves the change log ([bug 1420](bug-1420-unrecorded-clock-step.md)). A client of 0.4 ignores the steps.
- **Tests:** `WrongClockTest`, and `ClockHistoryTest`, which compares the steps with the order of generated times.
