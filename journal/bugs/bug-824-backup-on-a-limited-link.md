# Bug 824: the first backup never completed over 40 Mbit/s

- **Found by:** a model's independent test of release 0.4. Release 0.3 passed.
- **Symptom:** `backup` exited with "no reply within 10000 ms" while bytes kept arriving.
- **Cause:** The copy has 72 MiB in flight, and `ControlClient` counted its timeout from the request.
- **Fix:** The timeout starts again with each part of the request's own or an earlier reply. That covers store copies and every command too.
  `RemoteRepairSource` keeps its limit for a large record, because another peer may be faster.
- **Cost:** A command waits for as long as a slow server keeps sending. [The design](../timeouts-measure-silence.md#cost) has the work for
  each chunk.
- **Tests:** `BACKUP` and `CONTROL_LOAD` in [`SlowTransfersTest`](../timeouts-measure-silence.md). The original case passes.
