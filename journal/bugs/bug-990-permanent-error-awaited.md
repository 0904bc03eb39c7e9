# Bug 990: a permanent 501 counted as an outage

- **Found by:** a model's comparison of the code with the documentation of S3 and its library.
- **Symptom:** `--follow` waited without end.
- **Cause:** Every status from 500 on was transient.
- **Fix:** 501 and 505 end the command with 1.
- **Cost:** None.
- **Test:** `S3FaultTest.unimplementedRequestIsNotRepeated`.
