# Transport and TLS

Every cache miss and commit crosses the transport, and a 64 MiB object must not delay a ping on the same
connection. Figures come from `TransportBenchmark` (100 connections, one 2 KB load outstanding on each, one
event loop at each end, 4 s of warm-up, 3 s measured) on four cores of a shared 32-core VM at a load average
of 60 to 180. Only the ratios mean anything.

## Codec

The codec is written by hand. Messages are a few longs around opaque arrays, so a schema library would add a
dependency to every client and save little. This was reasoned, not measured. Frames accumulate in one pooled
buffer, so a flush is one system call. A large message keeps references to its arrays and copies each byte
when its chunk leaves; the receiver copies twice, into chunks and then into the decoded arrays.

## TLS engine

| Engine | Server CPU per load, µs (three alternating runs) | Allocated bytes per load |
|---|---|---|
| None | 17.3, 20.8, 15.2 | 380 |
| JDK | 228, 276, 157 | 6,400 to 7,500 |
| BoringSSL | 35.2, 28.3, 18.5 | 760 |

The first plan left BoringSSL out of the client to keep its dependencies few. The JDK's figures probably
include code that the JIT had not yet compiled on the starved cores, so its steady state is better than
this. But a restarted server meets all its clients while cold, and the JDK's engine allocates nine times as
much. BoringSSL became a runtime dependency on Linux x86-64; elsewhere Netty uses the JDK's engine.

The client port has since returned to the JDK's engine, so that clients need no Netty ([caller-reads.md](caller-reads.md)).
That guess about the JIT was right. At a load average of 30, in two alternating runs each, a load cost the server 31.5 and
27.9 µs with the JDK's engine and 26.4 and 27.9 with BoringSSL, against 15 to 20 without TLS. The JDK's still allocates five
times as much, 2,750 bytes a load. A cold start with many TLS clients was not compared again.

Certificates reload through delegating key and trust managers, which serve the client port, the replication
port and the JDK's HTTP server alike. A key manager's alias names one generation of the files, because a
handshake asks for the chain and the key in separate calls.

## Memory for partly received messages

[Streams with credit](streams.md) have superseded all three options.

| Option | Outcome |
|---|---|
| Stop reading when the budget is used up | Rejected on paper: two half-received commits wait for each other forever. |
| A shared budget, plus 1 MiB per connection outside it | Built first. Writing the flood test showed the flaw: 400 stalled uploads just under 1 MiB exceed a 256 MiB heap. |
| One budget whose last quarter is for small holders; stalled holders are closed after 1 s under pressure | Kept. `MisbehavingClientsTest` commits beside those 400 uploads on that heap. |

Outgoing connections have no budget. With one, a client with a small heap could never load a large object.

## Fuzzing

Jazzer 0.30, 60 s for each target: 3.9 million inputs for the wire decoder, 426,000 for the cache files and
41,000 for the backup and import readers, with no finding. Before that, 1,200 random mutations had found
that a backup record with a missing field and a valid checksum threw a `NullPointerException`; the archive's
mappers now reject null and missing fields. Jazzer's `UnsafeSanitizer` crashes in Netty's queues and is off.
