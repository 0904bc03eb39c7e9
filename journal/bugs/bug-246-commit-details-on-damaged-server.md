# Bug 246: a server with a damaged change log gave ZODB transactions without their user

**Found by** an independent model-written test with three servers, of which one had one wrong byte in a file of its change log.

**Symptom.** Through that server, `history()` gave 20 revisions without user, description and extension, and no error. An export reads them the same way.
The other servers had all 20.

**Cause.** `FindCommit` took a record that its own server had discarded for an expired one. It was the mistake of [bug 170](bug-170-changes-fail-on-damaged-server.md) in a new request.

**Fix.** It follows the same rule: what this server lacks and has not expired is read from a peer, with the command `history.record`. If only an unavailable peer may have it,
the client waits. The existing `history.batch` carries no commit records.

**Tests.** `DamagedChangeLogTest.containsTidAndFindCommitUseTheRecordsOfPeers`.
