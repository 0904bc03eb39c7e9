# Bug 101: `recover --directory` omitted a moved log

- **Found by:** a model's reading of the recovery code; the test reproduced it.
- **Symptom:** After a recovery in place had stopped between moving the log and the state, `recover --directory` reported success without reading that log.
- **Cause:** A missing log counts as empty, although this one was intact in `recovered/`.
- **Fix:** `DataDirectory.openOfflineLog` and `HistoryEnd`, which reports where the data ends, refuse while `recovered/finished-state` exists, and say to complete the recovery in place first.
- **Cost:** One more command in that situation.
- **Test:** `InterruptedRecoveryTest.recoveryElsewhereIsRefusedUntilTheOneInPlaceIsComplete`.
