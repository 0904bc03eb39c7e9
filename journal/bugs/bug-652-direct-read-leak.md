# Bug 652: unaligned direct reads leaked their size in native memory

- **Found by:** the memory metrics of a server with 300 million objects. After each restart, `use="other"` grew by about 120 MB a second, to 1.7 GB at the next kill.
- **Symptom:** Each start and each scrubbing pass reads both copies of the index from the device, so it leaked twice the index's size: by calculation 9.6 GB at that count.
  This may be the 1.2 GB that [server-memory.md](../server-memory.md) could not explain. A small index hides it, and `bin/check-endurance` did not flag it.
- **Cause:** `SystemDisk` read into a heap buffer. For that, JDK 25 takes a temporary native buffer from a cache, and `Util.getTemporaryAlignedDirectBuffer` drops a misaligned one without freeing it.
- **Fix:** `SystemDisk` reads into an aligned buffer of its own arena.
- **Test:** `SystemDiskTest`. Without the fix, 256 reads of 1 MiB raised the resident memory by 400 MB.
