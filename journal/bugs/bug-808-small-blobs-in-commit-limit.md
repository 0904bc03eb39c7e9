# Bug 808: small blobs counted toward the limit of a commit

- **Found by:** a model's independent test.
- **Symptom:** A transaction with 17,000 blobs of 16,000 bytes could be neither committed nor copied.
- **Cause:** A blob of up to 16 KiB is stored inline, in the commit that links it.
- **Fix:** After 32 MiB of blobs for one commit, the agent uploads small ones as chunks too.
- **Cost:** Each of those takes a commit of its own. The whole reproduction, with its FileStorage, took 76 s on a saturated host. The first
  32 MiB still count.
- **Test:** `test_small_blobs_leave_the_commit_after_32_mib`.
