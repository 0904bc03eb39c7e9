# Bug 1130: a busy server ranked as far, and lost its clients for a minute

- **Found by:** a model, in a run of [`experiments/overload`](../../experiments/overload/README.md) with limited links.
- **Symptom:** 90 clients that had connected and filled their caches together were spread 17, 1 and 72 over three equal servers. The third was then overloaded at a load that three can serve.
- **Cause:** A client measures the round trips about 1 and 2 s after it connects. The fill saturated the links, so the queue of a link looked like distance, to all clients alike. Far servers were
  measured again only once a minute.
- **Fix:** A server that ranks as far is measured again after 2 s, and then at intervals that grow by half, up to `rebalanceInterval`. The client then returns within seconds.
- **Cost:** More probes of far servers in the first minutes after they rank as far. Not timed.
- **Test:** `RebalanceTest.clientReturnsSoonToAServerThatOnlyLoadMadeAppearFar`.
