# Bug 123: after a reboot, a standalone server accepted a truncated log segment

- **Found by** an independent model-written test of the operator's tools, before bug 52 was fixed.
- **Symptom.** The server started without a warning, with 20 of 100 saved commits.
- **Cause.** The end of the file passed for the end of the writes, and the reboot had cleared the marker.
- **Fix.** That of bug 52: the log's `state` file has the end of the last acknowledged record.
- **Test.** `LastRecordTest.refusesTruncatedSegmentAfterReboot`.
