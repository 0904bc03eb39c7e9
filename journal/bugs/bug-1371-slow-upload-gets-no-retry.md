# Bug 1371: on a slow link, one outage ended every upload

- **Found by:** a model's independent test, with a proxy that limits the rate.
- **Symptom:** 8 uploads of 3 MiB shared 256 KiB/s, and the server was down for 17 s. All failed with "saved nothing for retryTimeout=PT30S".
- **Cause:** `ChunkUploader` started `retryTimeout` when it began to wait for a part. A part that had been in transfer for 30 s got no retry.
- **Fix:** The timeout starts at the request's first failure.
- **Rejected:** Restarting it whenever bytes move. A link that breaks during every transfer would keep the upload running for ever.
- **Cost:** In a lasting outage, an upload fails one attempt later: by calculation after about 40 s instead of 30 s, with the default timeouts.
- **Limit:** A part is not repeated again if a second outage interrupts it more than `retryTimeout` after its first failure.
- **Test:** `ChunkUploaderTest`. In the original script, 8 of 8 uploads now succeed.
