# Bug 1370: a backup timed out while its server fetched versions from distant peers

- **Found by:** a model's independent test, with a proxy that delays the peers.
- **Symptom:** The only server of `backup --servers` lacked 1,500 versions after a store copy, and its peers were 20 ms away. Every run exited
  with 3 and "no reply within 10000 ms". It came with the fix of [bug 1220](bug-1220-backup-gap-despite-intact-peers.md).
- **Cause:** `CommitPages` limited a page to 1,024 loads, which assumed local reads. Each had become a round trip to a peer.
- **Fix:** A page also ends after 1 s, once it has made a load. The format already lets a page end at any object.
- **Limit:** The loads are still sequential, so such a backup copies one version for each round trip.
- **Cost:** One reading of the clock for each load of a page, and more requests where loads are slow. Not timed.
- **Test:** `CommitPagesTest` of the server. In the original script, the first run with the delay now succeeds.
