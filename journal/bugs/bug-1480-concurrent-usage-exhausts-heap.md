# Bug 1480: concurrent `usage` calls stopped a server

**Found by** a model that read the code, and reproduced by another on real processes.

**Symptom.** A server with `-Xmx512m` held ten objects, each with 16 million references and 30 MB of compressible data. Eight concurrent
`tidemark usage` calls ended it with `OutOfMemoryError`, in two of two runs. With `-Xmx256m` and 19 MB of data, the server kept running, and one
of the eight calls timed out.

**Cause.** A request reserved 8 MiB, but expanded each object and built the array of its references: here 46 MB and 128 MB. Its page ended
by stored bytes, which may expand 255 times.

**Fix.** `UsagePages` keeps only the first and the last reference. It reads an object above 2 MiB, stored or expanded, under the lock that
`verify` uses for such objects, so the server holds one at a time. It reads them in the order of their OIDs, and the page ends once they have
expanded to 64 MiB. No message changed. All eight calls now succeed in 14 s to 16 s, twice with `-Xmx512m` and once with `-Xmx256m`.

**Cost.** Concurrent calls read large objects one after the other. With 24 calls on that data and five busy cores, the server kept running, but
no call had finished when the script ended them after 35 s. A page that ends at a large object discards the small objects after it, so the next
request reads up to 32 MiB again. A page has at most 32,768 parts of blobs, instead of 131,072.

**Not bounded.** Objects of up to 2 MiB count by their stored size, so a page of the most compressible ones expands 8 GiB, 2 MiB at a time.
Its time was not measured.

**Tests.** Without the fix, `UsagePagesTest.largeReferenceListIsExpandedUnderTheLockWithoutAnArray` allocated 151 MB for two objects of 8 MiB, and
`pageEndsByExpandedBytesAndEachObjectCountsOnce` had all 40 objects in one page.
