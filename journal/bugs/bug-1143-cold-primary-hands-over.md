# Bug 1143: a primary with a cold page cache hands over (open)

- **Found by:** a model's runs on [separate machines](../separate-machines-0.5.md), once.
- **Symptom:** 8 s after a restart, the new primary handed over because "its disk is too slow", and sent all its clients away.
- **Cause:** Not traced. Probably the reads that fill the cache delayed its log writes. A slow disk looks the same, and must cause a handover within about 2 s.
- **Open:** The former primary then stays degraded for 10 s, however soon its disk is fast again.
- **Test:** `OverloadedLeaderTest.leaderWhoseColdReadsDelayedItsWritesGetsItsClientsBack`, which is expected to fail.
