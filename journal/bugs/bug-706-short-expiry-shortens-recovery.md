# Bug 706: a low `marker_expiry` on the survivor left a second cluster

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** Only the survivor had `replication.marker_expiry = "2s"`. The other two started after `member recover`, and acknowledged a commit that the recovered cluster lacks.
- **Cause:** The command waited for the survivor's own value, but must outlast the markers of the members that are down. [Bug 262](bug-262-marker-outlasts-recovery.md)
  had only capped the setting, and left the rest to a warning.
- **Fix:** The command waits 60 s, the maximum of the setting, whatever the survivor has. No value of the setting is unsafe any more, so it stays, and existing
  configurations load. The project's tests shorten the wait through a package-private constructor.
- **Cost:** Scripts that lowered the setting for a faster recovery now wait a minute.
- **Test:** `SupersededServersTest.recoveryOutlastsTheSurvivorsOwnMarkerExpiry`.
