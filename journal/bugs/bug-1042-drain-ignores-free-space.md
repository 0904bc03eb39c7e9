# Bug 1042: `member drain` called a server safe to stop beside a nearly full voter

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** One of three voters was below `storage.min_free_space`. Another was drained and stopped, and every commit then failed with `DISK_FULL`.
- **Cause:** The check counted serving voters, but the primary admits commits only while a majority has room.
- **Fix:** Each server's status says whether it has room, and `status` prints that. `drain`, `safe-to-stop`, `promote`, `remove` and `replace` refuse a
  step that takes away the majority with room.
- **Rejected:** Refusing whenever no such majority would remain. With two full voters, none could then be stopped to enlarge its disk.
- **Remains:** A server of 0.4 does not report the field, and counts as having room.
- **Cost:** One more field in a server's status. The five commands refuse some steps that they accepted.
- **Test:** `FullVoterCheckTest`.
