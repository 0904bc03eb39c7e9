# Bug 32: a large prefetch exhausted the client's heap and expired its lease

- **Found by** an independent model-written test of the client.
- **Symptom.** A prefetch of 200 MB ended in `OutOfMemoryError` with a heap of 96 MiB. One of 60,000 objects at 100 Mbit/s made cache hits throw `UnavailableException`.
- **Cause.** A prefetch kept every version until the last had arrived. All requests left at once, and a server stops reading a connection above 16,384 queued OIDs or 1,024 open requests, so pings waited behind them.
- **Fix.** A prefetch keeps no envelope. Loads and fetches pass one of two `ReadWindow`s of 8,192 OIDs: one for the first request of a waiting caller, and one for prefetches and further requests. A queued read does not time out while earlier ones are answered.
- **Cost.** One client has at most 640 foreground reads in flight, of which 128 can be fetches, and 128 bulk requests. Not measured.
- **Test.** `ReadWindowTest`.

## Pongs behind replies

- **Symptom.** Behind a proxy limited to 1.5 MB/s, three threads that each load batches of 8 MB changed servers every 3 s, for lack of a lease.
- **Cause.** Pongs waited behind the kernel's send buffer of up to 4 MiB.
- **Fix.** The client port sets `TCP_NOTSENT_LOWAT` to 128 KiB. The order of the stream is unchanged, so no pong passes an invalidation.
- **Rejected.** A small `SO_SNDBUF` also limits the bytes in flight, and so a fast link with a long round trip. Counting replies as progress would keep the connection, but without a lease until the load ends; a reconnection restored one within 122 ms.
- **Measured.** One run of 25 s each, on three servers, with the limit set through `net.ipv4.tcp_notsent_lowat`:

  | Link, object size | Reconnections without the limit | With it |
  |---|---|---|
  | 1.5 MB/s, 20 KB | 8 | 0 |
  | 0.5 MB/s, 20 KB | 9 | 0 |
  | 1.5 MB/s, 8 MB | 9, and no load completed | 0; four loads completed, and four exceeded their timeout |

  With the fix itself, one run of each of the first two had no reconnection.
- **Cost.** A slow client's replies stay in the server's heap for longer.
- **Test.** `SocketListenerTest`.
- **Remainder.** The limit covered neither a proxy or router that buffers seconds of traffic, nor a server outside Linux.

## Credit

[Streams with credit](../streams.md) bound the bytes in flight wherever they are buffered, and replace the socket option and the two windows.
`CreditTest.repliesThatSaturateALinkDelayNoPongForLong` replaces the expected failure, whose scripted server delayed pongs by 4 s whatever the client did.
