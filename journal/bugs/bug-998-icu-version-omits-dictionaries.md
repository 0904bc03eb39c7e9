# Bug 998: `Words.VERSION` did not cover ICU4J's dictionaries

- **Found by:** a model's reading of ICU4J's source.
- **Symptom:** None was seen in use. With one dictionary in place of another, the version stayed the same, so two processes could write different keys into one index.
- **Cause:** ICU4J prefers an LSTM model for Thai and Burmese if it finds one, and continues without a dictionary after an `IOException`. The version had only ICU4J's number.
- **Fix:** The version ends with a checksum of the division of one sentence for each dictionary, and of its reversal. An absent dictionary fails when `Words` is loaded.
- **Rejected:** Comparing with expected words, which another version of ICU4J may rightly divide otherwise.
- **Remains:** Indexes of 0.4 have no checksum. No LSTM model was tried.
- **Cost:** The first use of `Words` loads all dictionaries; [measured](../search-keys.md#cost).
- **Test:** `TokenizerVersionTest`.
