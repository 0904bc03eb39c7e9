# Bug 810: the last copy of a cut-over copied nothing after an ordinary commit

- **Found by:** a model's independent test.
- **Symptom:** `zodbconvert --incremental` succeeded without the old site's last transactions.
- **Cause:** The refusal was checked for each transaction, and the increment started after all of them.
- **Fix:** `copyTransactionsFrom` checks at its start too.
- **Remains:** A wrapper that runs its own loop makes no call for an empty increment, so the storage cannot refuse it.
- **Cost:** One read of the database's state at the start of a copy. An empty copy after an ordinary commit now raises.
- **Test:** `test_site_moves_over_and_back`.
