# Bug 1275: damage on one server ended its two healthy peers

- **Found by:** a model's attempts to end servers with `-Xmx256m` through the work that holds whole objects outside the heap's shares.
- **Symptom:** Four old versions of 35 MiB had damaged headers on one server. Sixteen of its clients called `describeObjects` at that snapshot, and both other servers ran out of memory. By reading, history that a store
  copy has omitted takes the same path.
- **Cause:** Only loads queued their repairs. Any other read repaired on its own thread, and a peer answered up to 256 requests at once, each with two copies of the version.
- **Fix:** Each end admits one version above 2 MiB at a time, and a waiting read first checks whether another has repaired its version. A version of unknown size counts as large.
- **Cost:** Repairs of versions above 2 MiB, or of unknown size, run one after another. Not timed.
- **Test:** `LargeRepairTest`, and the case above on processes.

## What did not end a server

These ran before the fix, once each, with eight objects of 32 or 35 MiB and `-Xmx256m`:

- Commits of such objects from one or two clients, beside loops of `gc` and `verify`, a scrubber at 1 GiB a second, and loads on every server.
- The same with those objects damaged on one server, on two, and two of three on each.
- Four of five servers that repaired all eight from the fifth at the same time.

After the fix, a server with that heap also took 200 commits of 1.6 MB to 40 run maps, and 30 of 15 MB with keys of 500 bytes. `member recover` then ran with that heap after a kill.

The collector, the scrubber, `verify` and each end of a repair still hold one whole object each outside the shares. Their sum with a full pool exceeds such a heap by calculation, but these runs never met it.
