# Bug 1141: after an outage, all clients gathered on the first server that listened

- **Found by:** a model, on [separate machines](../separate-machines-0.5.md). The fix of bug 983 caused it; no release had it.
- **Symptom:** Without TLS, about 400 of 420 clients used one server, over 300 still 6 s later, and latency was normal after 11 s instead of 5.
- **Cause:** A starting server held every hello until its first quorum. And a client moved to its preferred server only while no request was in flight, which a backlog prevents.
- **Fix:** Without TLS a server holds only the clients whose `Hello` says that they rank it first. With TLS it still holds all, because that was [faster for 2,016 clients](../restart-storm.md).
  A busy client now moves too, after waiting 1 s for an idle moment. It restarts only requests that are younger than its probe, and never loses a granted vote, a finish or a partial transfer.
- **Cost:** A busy client that moves sends its youngest requests again. `Hello` has one more field. Not timed.
- **Tests:** `StartingServerTest`; `RebalanceTest.clientThatIsNeverIdleReturnsToItsPreferredServer` and `busyClientKeeps...`. The second fix was not run on separate machines.
  On one, 24 clients with 12 writing threads each returned to a restarted server without an error, but so did the old code, since their replies left idle moments.
