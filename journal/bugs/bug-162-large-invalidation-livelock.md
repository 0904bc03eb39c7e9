# Bug 162: one large commit kept most clients reconnecting

- **Found by:** an independent model-written test of the core.
- **Symptom:** 60 s after a commit of a million objects, 61 of 400 idle clients served. The server, with `-Xmx1g` and a link of
  1 Gbit/s, had sent 5.4 GB for a record of 2 MB.
- **Cause:** The record is one frame, which each connection copied into its buffer. The buffer budget then evicted connections that
  were receiving, and each reconnection evicted another. Clients also left after 2.5 s within one frame, for lack of a pong.
- **Fix:** Frames above 256 KiB share a quarter of the budget. Further cursors keep only their position, and send keepalives. A frame
  that has stalled for 1 s delays no other. A client stays while such a frame arrives.
- **Measured:** All 400 clients served 24 s after the writer's start, and 850 MB were sent (one run).
- **Cost:** Clients that receive slowly delay the others' large records. A client does not leave a slow link during such a frame.
  Clients have no lease until their record has arrived.
- **Superseded:** The server's part caused [bug 182](bug-182-slow-clients-delay-large-records.md), whose fix replaces it.
- **Tests:** Those of bug 182, and `LeaseTest.clientStaysWhileALargeFrameArrivesButNotAfterItStalls`.
