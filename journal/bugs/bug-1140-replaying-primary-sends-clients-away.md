# Bug 1140: a primary that was still replaying its log sent its clients away for 10 s

- **Found by:** a model, in [the power losses on separate machines](../separate-machines-0.5.md).
- **Symptom:** The elected server handed over within 0.6 s, "because it applies entries too slowly". Its clients then left, and two servers carried the backlog. It happened in several runs.
- **Cause:** Every handover marked the old primary as degraded. But the replay ended a moment later, and the server was as fast as the others.
- **Fix:** A server that has not yet applied the log with which it started hands over without that mark. If it stays slow, the new primary marks it like any standby.
- **Cost:** A server that is really slow keeps its clients until the new primary has marked it.
- **Test:** `ReplayingLeaderTest`.
