# Bug 105: a missing checkpoint hid its mirror

- **Found by** an independent model-written test of the fix of bug 53.
- **Symptom.** A killed standalone server without `state/checkpoint` refused to start, and `member recover` dropped an acknowledged commit.
- **Cause.** Only the main file decided whether the database is new.
- **Fix.** `StateDirectory.hasCheckpoint` also counts the mirror.
- **Test.** `MissingCheckpointTest` fails without the fix.
- **Cost.** None.
