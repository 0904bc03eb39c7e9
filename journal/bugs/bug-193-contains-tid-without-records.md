# Bug 193: `containsTid` accepted any TID while the server with the records was unavailable

- **Found by** a model's reading of the fix for [bug 170](bug-170-changes-fail-on-damaged-server.md), and by an independent model-written test of it.
- **Symptom.** With damaged change files on two servers and the third one stopped, `containsTid` was true for a TID that no commit had.
  The TID check of `beginAt` in a restored cluster uses the same request.
- **Cause.** `CatchUpReader.findTid` treated an unavailable peer like one that had answered without the records.
- **Fix.** `FindTid` gets `UNAVAILABLE`, like `ReadChanges`, and the client retries. No peer is asked for a TID up to the last restore, which no log
  has. So one stopped server does not fail the checks of those TIDs, which had been the reason against a refusal.
- **Cost.** These calls throw `UnavailableException` if no available server has an unexpired record and another stays down.
- **Limit.** If every server has lost the records, the TID is older than the retained change log, and counts as contained, as documented.
- **Tests.** `DamagedChangeLogTest.containsTidWaitsForTheOnlyServerWithTheRecords` and `CatchUpReaderTest`.
