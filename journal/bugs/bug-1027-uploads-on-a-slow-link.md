# Bug 1027: concurrent uploads failed on a slow link

- **Found by:** a model's independent test.
- **Symptom:** Eight uploads of 16 MiB over 1 MiB/s failed, although each succeeded alone.
- **Cause:** A commit was cancelled half of `commitTimeout` after its start, however many of its bytes had left. Transfers take turns, so all were
  cancelled shortly before their end. The same held for one large commit, for a vote, and for the requests in the client's own queue.
- **Fix:** `LockWaits` notices when bytes of a request, or of one before it, have left, and restarts its timeouts and those of the queued
  requests of its kind. As for a read, that holds for two transfers, so a link that keeps breaking ends the call.
- **Cost:** A commit on a slow link can outlast `commitTimeout` while its bytes move. [The design](../timeouts-measure-silence.md#cost) has
  the work for each request.
- **Tests:** `SlowUploadTest`, and the uploads of [`SlowTransfersTest`](../timeouts-measure-silence.md).
