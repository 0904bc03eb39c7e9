# Bug 992: uploads had no checksum, which a bucket with Object Lock requires

- **Found by:** a model's comparison of the code with the documentation of S3 and its library.
- **Cause:** The library's newer checksums are off, because many stores lack them.
- **Fix:** Every object and part carries `Content-MD5`. The store then also refuses bytes that changed on the way.
- **Cost:** One MD5 of each uploaded byte. Not tried on AWS.
- **Test:** `FaultyObjectStore` refuses a write without it, so all of `S3FaultTest`.
