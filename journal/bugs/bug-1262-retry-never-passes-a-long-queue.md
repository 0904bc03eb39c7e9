# Bug 1262: a plain retry never passed a long queue of reservations

- **Found by:** a model's run of [`experiments/plain-retries`](../../experiments/plain-retries/README.md) on 32 cores. The fix of bug 1193 caused it; no release had it.
- **Symptom:** At 4x with 334,000 objects, a re-index needed 12.3 attempts on average, and 122 transactions failed within 20 s.
- **Cause:** Each wait for a grant ended after twice the last attempt plus 100 ms. Behind a longer queue, every request lost its position, and its attempt ran without locks and conflicted.
- **Fix:** A sequence that conflicts again after such a timeout waits eight times as long, up to 20 s. The first wait is unchanged. The same run then needed 3.5 attempts, and none failed.
- **Cost:** An unrelated transaction can wait longer, but only after its call site has conflicted on the same objects three times in succession.
- **Test:** `PlainRetryTest.loopPassesAQueueThatIsLongerThanItsFirstTimeout`.
