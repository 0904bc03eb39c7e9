# Bug 745: a paused peer blocked every old read after a store copy

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** A server whose copy lacked the history read old versions from a peer, which was paused during a request. No client of that server got an old version for over 30 s,
  although the third voter had it.
- **Cause:** The size of a version below the history floor is unknown, so the request got the timeout of the largest object, 129 s. A probe checked the peer only before the request.
  Repairs and the repairs of a store copy had the same wait.
- **Fix:** The long timeout holds only while the peer answers. After each 250 ms without the reply, `RemoteRepairSource` probes it with the base timeout, and abandons the request if that fails.
  A silent peer so costs about 2.25 s, and is asked last afterwards.
- **Rejected:** A timeout on the bytes received. A peer that reads a large version from a slow disk sends nothing for a while, and would never finish.
- **Cost:** None for a prompt peer: the probe before each request is gone, which saves one of two round trips, and the request takes a virtual thread.
- **Test:** `PeerRepairTest.peerThatFallsSilentDuringALargeRequestCostsOnlyTheBaseTimeout`.
