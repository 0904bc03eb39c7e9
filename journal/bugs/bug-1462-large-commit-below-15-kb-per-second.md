# Bug 1462: a large commit fails on a link below about 15 KB/s (open)

- **Found by:** a model's independent test, with a proxy that limits the rate.
- **Symptom:** A commit of 400 KB to a standalone server fails with `UnavailableException` and `NOT_SAVED` after about 20 s, at 8 and at 12 KB/s.
  The client ends each connection with "no message for 4500 ms". At 20 KB/s the commit succeeds. Each rate was run once.
- **Cause:** The first chunk on a connection has 64 KiB. Pings and the request for credit wait behind it, and the server sends nothing until it is
  complete. `Heartbeat` leaves even the only server after 4.4 s without input, which gives the limit of 15 KB/s by calculation. Chunks shrink
  after the first answer, but each new connection starts with 64 KiB again.
- **Not fixed:** Both remedies change the flow control of every connection, and neither was built or measured before the release.
  Chunks could have 8 KiB until the first answer. Or the server could send credit while a partial frame grows.
- **Rejected:** Counting the bytes that the client's socket accepts as progress. Kernels and proxies accept the whole window at once.
- **Test:** `CreditTest.serverAnswersDuringAnUploadAtEightKilobytesPerSecond`, expected to fail.
