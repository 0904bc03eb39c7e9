# Bug 1141: after an outage, all clients gathered on the first server that listened

- **Found by:** a model, on [separate machines](../separate-machines-0.5.md). The fix of bug 983 caused it; no release had it.
- **Symptom:** Without TLS, about 400 of 420 clients used one server, and latency was normal after 11 s instead of 5.
- **Cause:** A starting server held every hello until its first quorum.
- **Fix:** Without TLS it holds only the clients whose `Hello` says that they rank it first. With TLS it still holds all, because that was [faster for 2,016 clients](../restart-storm.md); a few hundred may still gather there.
- **Tests:** `StartingServerTest`, `RebalanceTest`.
