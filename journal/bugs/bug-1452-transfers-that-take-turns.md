# Bug 1452: concurrent transfers timed out on a slow link although bytes moved

- **Found by:** A model, which [paused the JVM](../intermittent-tests-0.5.md) of `SlowTransfersTest`. With timeouts of 4 s, the commits,
  two-phase commits, blob uploads and control loads of 32 callers failed after pauses of about 1.2 s.
- **Cause:** Concurrent transfers take turns, but only a request's own and earlier transfers counted as its progress. With 16 uploads at
  420 KB/s, the first sends a chunk of 64 KiB only every 2.5 s. `ControlClient` counted the chunks of later replies, but not their
  `Loaded` parts, which fit one frame. Nor did it count a request that started after the first timeout of a long reply.
- **Fix for uploads:** `SendLane.getUnsentBytesThrough` adds one byte for each transfer that precedes the request in the round-robin order,
  so every chunk lowers it. That count only falls until the request's own next chunk. It is 0 for a transfer without a window, which
  therefore still times out beside later ones.
- **Fix for control requests:** A `Loaded` part counts like a chunk. A later request counts unless it started after a whole timeout without
  a part of the awaited reply. Those requests are finite, so every call ends. `ControlClient` now reads its scheduler's clock.
- **Cost:** By reading, not measured. Sending is unchanged. A poll of an unsent transfer, every 250 ms, visits up to 16 more entries.
  `ControlClient` visits its open requests once more for each `Loaded` part. An unanswered control request can fail later than before:
  a timeout after the last part of the loads that count.
- **Test:** `TransferProgressTest` and `ControlClientTest`, which passed 20 times each. Three of their five cases fail with the former
  rules. The other two check that later transfers are no progress of a stalled request.
- **Runs:** `SlowTransfersTest`, with SIGSTOP after every 10 s of running, on a busy host.

  | Pause | Failed runs before | Failed runs after |
  |---|---|---|
  | 1.2 s | 1 of 1 | 0 of 2 |
  | 1.4 s | 2 of 2 | 0 of 1 |
  | 2 s | Not run | 1 of 2, in one case with 512 callers (`NOT_SAVED`) |
  | 3 s | Not run | 1 of 1, in eight cases, two of them with one caller |

- **Remaining:** The failures at 2 and 3 s were not analysed. `ReadOperation` is unchanged, and counts only the later requests of its
  first timeout.
