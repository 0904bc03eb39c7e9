# One bulk scan for verify, scrubbing and export

**Problem.** At db585327, on 4 GB of cold objects of 5 KB, `verify` checked 8,300 objects a second (41 MB/s) and `export` wrote 196 to 227 MB/s, on a disk with
3.4 GB/s and 127,000 random reads a second. For 1.5 TB that is 10 hours and 2 hours. `verify` loaded one object at a time, sent a JSON entry for each, pinned one
snapshot throughout, and could not resume; with a history of a few seconds it failed three times of three. The scrubber had its own loop, which opened a file
for each record, and needed 17 days at its default rate.

**Design.** `scanDevice` takes a batch of OIDs, sorts their addresses, and reads neighbours together with `O_DIRECT`. What it cannot answer (patches, unsynced,
large or damaged records) it returns for single reads. All three jobs use it. So `verify` now sees damage that the page cache hides, and no job evicts
the pages that clients need.

| Part | Gain |
|---|---|
| Spans of 512 KiB, and up to 32 ranges at once | The rate. A server needs about 0.75 s of CPU for each GB |
| One digest for each range, and entries only after a mismatch | The command's work no longer grows with the objects |
| A new snapshot every 30 s, or when one expires | No long pin. References are still exact, since each range and its targets are read at one snapshot. With one for each range, the first version, every range waited for a lagging replica |
| A connection for each part of an export | The single event loop of the client library is no limit. The command needs about 4 s of CPU for each GB, on 16 threads |

**OID order or segment order.** Reading segments front to back runs at the disk's full rate for any layout. But servers have different layouts, so their digests
would be comparable only at the end of a pass, and only for one snapshot. Without a pin, each server would have to keep a checksum for every OID (1.2 GB for 300 million) in order to
subtract the objects that changed meanwhile, and to follow the records that compaction moves. A restart would lose the pass. OID order needs one number as its cursor. Its price is
one read for each object that does not lie beside its predecessor.
On 4 cores of a saturated host, with 3 GB of 5 KB objects, the scan ran at 740 to 1,020 MB/s in OID order and at 160 to 210 MB/s when fully shuffled (`experiments/store-costs`).

**Concurrency.** A fixed 32 requests of 4 MiB would wait 4 s at the throttle's lowest rate, and longer on a disk with 3,000 reads a second, until all time out. The command therefore
grows its window while ranges take under a tenth of `--timeout`, and shrinks it otherwise. A server runs one scan for each 64 MiB of heap, and expands one object above 2 MiB at a time.
Reserving that memory in the connections' pool was rejected: a full pool closes clients' connections. The scrubber checks large records in chunks of 512 KiB.

**The scrubber's rate** rose from 1 to 8 MiB/s, and the interval now runs from start to start. It used to count 4 KiB for each object, which limited its reads. Counting bytes alone would let
tiny scattered records keep a disk busy, so it also pauses for as long as it has worked.

**Export** keeps its CBOR format with uncompressed data, which any language reads. Its manifest is saved once a second instead of after each part, which was quadratic. Progress by whole
parts was misleading: 16 parts end together, and the first line said 16 MiB/s for a run at 130.

**Kills.** Three servers ran `vandel` with its checker. `verify --state`, `export` and `import` were each killed and repeated, and a server was killed during the repetition. All finished,
the export equalled its snapshot in all 120,393 objects, and the checker found no violation.

**On 32 cores,** with three servers on one disk that reads 4.7 GB/s and writes 704 MB/s (420 after the first 10 GB), and cold data. One run each:

| Job | Size | Rate | Limit |
|---|---|---|---|
| `verify` | 13.2 GB a server | 763 MB/s a server | The disk read 3.0 GB/s for the three |
| `export` | 12.0 GB | 483 MB/s, and 684 for the first 8 GB | The disk's writes |
| `import` | 12.0 GB | 240 MB/s | The disk wrote 570 to 650 MB/s for three logs and three stores; 2.3 cores were busy |
| `verify` beside `vandel` at 1x | | 19 MB/s; the run was stopped after 200 s, without its latencies | Probably the throttle |

The last rate is below the throttle's floor of 32 MiB/s. The scans were charged the index's estimate, which counts every patched object as the largest node, and the load patches many. They are now
charged the bytes that they have read. That was not measured again.
