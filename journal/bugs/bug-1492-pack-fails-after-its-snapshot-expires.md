# Bug 1492: a pack failed after its snapshot had expired

- **Found by:** a model's independent test of the fix of [bug 1451](bug-1451-pack-continues-after-a-restore.md), which introduced it, with real processes.
- **Symptom:** With `history.retention=2s`, the agent was away for 20 s during a first pack. The pack raised `ReadConflictError`, and the garbage stayed.
- **Cause:** Each retry moved the snapshot with `move_to_latest`, which loads at the previous snapshot to prove that its history continues. That load failed each time.
- **Fix:** After `ReadConflictError` the whole pack starts again with a new snapshot, up to 10 times. It keeps no result of an earlier check, so it is as safe as a
  new call. A restore raises `UnavailableError`, which still ends the pack.
- **Rejected:** Ignoring the error in `move_to_latest`. The pack would keep its checks, and rely on the agent to recognize a rollback below the retained history.
- **Test:** `test_pack_restarts_after_its_snapshot_has_expired`. The original case now passes.
