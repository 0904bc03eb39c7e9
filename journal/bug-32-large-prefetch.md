# Bug 32: a large prefetch exhausted the client's heap and expired its lease

- **Found by** an independent model-written test of the client.
- **Symptom.** A prefetch of 200 MB ended in `OutOfMemoryError` with a heap of 96 MiB. One of 60,000 objects at 100 Mbit/s made cache hits throw `UnavailableException`.
- **Cause.** A prefetch kept every version until the last had arrived. All requests left at once, and a server stops reading a connection above 16,384 queued OIDs or 1,024 open requests, so pings waited behind them.
- **Fix.** A prefetch keeps no envelope. Loads and fetches pass one of two `ReadWindow`s of 8,192 OIDs: one for the first request of a waiting caller, and one for prefetches and further requests. A queued read does not time out while earlier ones are answered.
- **Cost.** One client has at most 640 foreground reads in flight, of which 128 can be fetches, and 128 bulk requests. Not measured.
- **Test.** `ReadWindowTest`.
