# Bug 24: returning clients exhausted the heap, or stalled

**Found by** an independent model-written test of scale. 400 clients with different watermarks ended three servers with `-Xmx2g`, and 70 slow
ones a server with `-Xmx512m`. With enough heap, they timed out in the queue and never returned.

**Cause.** Each connection got a whole summary of up to 40 MB, with no budget. It received nothing while it waited, so the client reconnected, and
the read of its closed connection still ran. A merge also held eight whole summaries.

**Fix.** A summary is now a position, from which `SummaryReader` computes about 2 MiB at a time: the union of the stored parts in one interval of
OIDs, or 512 KiB of exact records. Merges use the same intervals, and hold only their result. Each read first reserves memory, in order. A client whose socket is
full loses its parts after 50 ms if others wait, and resumes by OID. A waiting client gets an empty part every 200 ms, which it counts as progress.
A closed connection leaves the queue. The executor's queue is therefore short, and outcome queries pass.

**Rejected.**
- A budget for whole summaries: one client at 100 KB/s would hold 40 MB for 400 s, and a small heap fits none.
- Sending the stored files without a union: after a long absence, dozens of them each have one bit for every OID.
- `KeepAlive` for waiting clients: they do not count it as progress, and must not, or they would stay with a server that has no primary.

**Cost.** Clients share less work. At load averages of 50 to 130 on 32 cores, the 400 clients returned in 26 to 31 s to three servers with `-Xmx2g`, and in 43 s to
one with `-Xmx256m`. Before, four at a time took 8 s on a quiet host. A damaged summary is found during the transfer, which costs the
client a reconnection. The files and the protocol are unchanged.

**Tests.** `CatchUpMemoryTest`, and `ChangeLogContract.largeSummaryIsReadInBoundedSlicesAndResumesAfterAnyPart`.
