# Bug 769: the undo of an addition lost a value that was no count

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** `add` replaced a value of 3 bytes, and its undo left 8 zero bytes. A key that was absent stayed, with the count 0.
- **Cause:** An addition takes any other value for 0, and the undo only subtracted.
- **Fix:** The undo reads the entry that the first addition met. If that was no count and no other commit has added since, it is restored, or the key is
  removed. With other additions, an absent key keeps their sum, and any other value makes the undo refuse.
- **Rejected:** Refusing the addition at the vote, which would read a leaf for each addition on the path of a commit.
- **Cost:** The undo of an addition reads the past, so it needs that snapshot above the horizon. One that removes a key conflicts with a concurrent addition.
- **Test:** `UndoTest.undoOfAnAdditionKeepsWhatTheKeyHeld`.
