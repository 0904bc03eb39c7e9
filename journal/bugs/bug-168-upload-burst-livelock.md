# Bug 168: A burst of commits below 2 MiB failed in repeated disconnections

- **Found by** an independent model-written test of many clients on a link of 1 Gbit/s.
- **Symptom.** 400 clients each committed 1.9 MB to a server with `-Xmx256m`. After 36 s and 10,899 reconnections, 361 had failed.
- **Cause.** Votes below 2 MiB need no upload permit. Their chunks filled the budget for partly received messages, the server disconnected the senders, and each uploaded again at once.
- **Fix.** After a lost connection, a vote of 64 KiB or more waits for an upload permit before it is repeated.
- **Result.** All 400 are saved in 10 s, with 368 reconnections (one run).
- **Rejected without a trial.** A permit for every chunked vote adds a round trip to commits that meet no overload.
- **Cost.** Such a repeated vote takes one more round trip, also after a failover, and queues with the votes of 2 MiB or more. The first upload can still be disconnected, and clients of 0.2 keep the bug.
- **Test.** `HeldReservationTest.chunkedVoteNeedsAPermitAfterALostConnection`.
