# Bug 32: a large prefetch exhausted the client's heap and expired its lease

- **Found by** an independent model-written test of the client.
- **Symptom.** A prefetch of 200 MB ended in `OutOfMemoryError` with a heap of 96 MiB. One of 60,000 objects at 100 Mbit/s made cache hits throw `UnavailableException`.
- **Cause.** A prefetch kept every version until the last had arrived. All requests left at once, and a server stops reading a connection above 16,384 queued OIDs or 1,024 open requests, so pings waited behind them.
- **Fix.** A prefetch keeps no envelope. Loads and fetches pass one of two `ReadWindow`s of 8,192 OIDs: one for the first request of a waiting caller, and one for prefetches and further requests. A queued read does not time out while earlier ones are answered.
- **Cost.** One client has at most 640 foreground reads in flight, of which 128 can be fetches, and 128 bulk requests. Not measured.
- **Test.** `ReadWindowTest`.
- **Remainder.** Behind a proxy limited to 1.5 MB/s, three threads that each load batches of 8 MB cause 11 reconnections in 25 s, for lack of a lease (three runs). No load fails. Version 0.2 has 11 or 12, and 1 to 5 failed loads. At up to 12.5 MB/s neither reconnects. The probable cause is that pongs wait behind the kernel's send buffer of up to 4 MiB. A smaller buffer would limit fast links, and was not tried.
  Expected failure: `ReadWindowTest.repliesThatDelayPongsDoNotEndTheConnection`, whose scripted server delays pongs by 4 s.
