# Bug 788: the manual denied a conflict with the middle of an index build

- **Found by:** a model's independent test, on the released programs.
- **Symptom:** A writer got a `ConflictException` from a build that neither started nor ended during its transaction.
- **Cause:** The build put the member's entry after the writer's snapshot, and the writer removes that entry. That is an ordinary conflict on a key, and `run` retries it.
- **Fix:** The manual states it. The code is unchanged, and the case, which asserted the old sentence, is deleted.
- **Cost:** None.
