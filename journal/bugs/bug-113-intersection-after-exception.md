# Bug 113: an intersection skipped a match after an exception

**Found by** a model's review of the code, and reproduced in a unit test.

**Symptom.** A lookup failed at a key that the transaction had written. The next read of the cursor omitted that match.

**Cause.** `IntersectionOverlay` advanced before it looked up the two keys.

**Fix.** It advances after the lookups. **Cost:** none.

**Test.** `IntersectionOverlayTest.readAfterAFailedLookupSkipsNoMatch`.
