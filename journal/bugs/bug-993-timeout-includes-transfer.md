# Bug 993: the timeout of an S3 request included its transfer

- **Found by:** a model's comparison of the code with the documentation of S3 and its library.
- **Symptom:** By the code, twelve parts of 8 MiB needed 7 Mbit/s by default, and 80 Mbit/s with `--s3-timeout 5s`.
- **Cause:** The library's timeout for a whole call, twice `--s3-timeout`, includes the transfer.
- **Fix:** Reads have only the socket's timeout. An upload also gets a second for each 16 KiB, so twelve need 1.6 Mbit/s at any setting.
- **Rejected:** Only the socket's timeout. It does not cover a write, so an upload to a paused store would never end.
- **Cost:** An upload of 8 MiB to a paused store fails about 8.5 minutes later than its `--s3-timeout`.
- **Test:** None; it would have to be timed.
