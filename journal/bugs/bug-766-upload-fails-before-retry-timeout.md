# Bug 766: an upload failed after 10 s of an outage

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** With a server paused for 18 s, a blob's upload failed for good, although `retryTimeout` is 30 s.
- **Cause:** `ChunkUploader` repeated only its commits. Its first snapshot and each range of OIDs waited only for `unavailableTimeout`.
- **Fix:** All three calls go through one retry loop.
- **Cost:** An upload in a lasting outage fails after `retryTimeout` instead of `unavailableTimeout`.
- **Test:** `OutageTest.uploadOutlastsAnOutageLongerThanUnavailableTimeout`, at an offset for each call.
