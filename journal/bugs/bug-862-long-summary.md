# Bug 862: a restarted client whose summary took over 10 s could never connect

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** With a summary of 1.2 MB on a link of 64 KiB/s, every `connect()` threw after 10 s.
- **Cause:** `connect()` waited for its first snapshot with a fixed deadline, and closed the client when that passed. A summary moves the watermark only with its last part, so the next call began again.
- **Fix:** Until the first verification, each summary part, chunk or batch of invalidations starts `unavailableTimeout` again (`FirstCatchUp`). Empty parts, with which a server says that it waits for its disk, do not count.
  Like a long read, the transfer may be interrupted once. Calls of a connected client keep their timeout, because its catch-up outlasts them.
- **Not chosen:** A position within the summary, saved with the cache. It needs a change of the protocol and of the cache's format, and `connect()` would still throw several times.
- **Cost:** `connect()` can block for longer than `unavailableTimeout` while changes arrive.
- **Tests:** `FirstCatchUpTest`. The original case connects in its first call.
