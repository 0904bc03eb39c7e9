# Bug 1402: three scenarios could not finish with `--tls`

- **Found by:** a model that wrote the case of bug 983.
- **Symptom:** `bench restart-storm --tls` ran its load, and then waited for a connection and printed no report.
- **Cause:** The client that checks the cache had no certificates, and a timeout of five minutes. By the code, `bench absence` had the same fault there and in its second process, and the proxy of `bench hot-node` has no TLS.
- **Fix:** `Testbed` builds every client in one method, which takes the certificates. `hot-node` refuses `--tls`, since its proxy must decode the replies.
- **Cost:** None.
- **Tests:** In `ScenarioCommandsTest`, `cachesSurviveAKilledServer` and `absentClientLosesExactlyTheChangedEntries` now use TLS, and `hotNodeRefusesTls` is new.
