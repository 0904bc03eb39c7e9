# Bug 97: after an `OutOfMemoryError`, a listener missed a commit without `onGap`

- **Found by** an independent model-written test of clients.
- **Symptom.** One commit was never delivered, and hundreds of later ones were.
- **Cause.** The error fell between the watermark's update and the listeners' queues. The session should have stopped, but its log call failed first, so it continued behind that batch.
- **Fix.** The session marks the error without allocating, handles no further message, and restarts with `onReset` before it logs. A listener's thread outlasts the error, and reports the interrupted batch with `onGap`.
- **Cost.** The restart discards the cache; see [bug 42](bug-42-heap-or-descriptor-shortage.md).
- **Test.** `FailedDeliveryTest`.
