# Bug 562: rebuilding a running subscription's target left an old value in it

- **Found by** an independent model-written test of jobs and subscriptions.
- **Symptom.** A slow handler held revision 1 of an object. A scan stored revision 2 in the target, and `resetSubscription` moved the position past that change. The handler then stored revision 1, which nothing corrected.
- **Cause.** A reset assumed that the scan was the target's last writer.
- **Fix.** An owner lowers a moved position to the TID after which its handler's values may be outdated: its own position, or the snapshot of its first call if that is later.
  A delivery that never called the handler, as with an expired or diverged position, accepts the reset unchanged.
- **Cost.** A reset does not skip all of a running owner's backlog.
- **Limit.** An owner that ends between the scan's start and the reset leaves no trace of its values' age. The manual says to close it first.
- **Test.** `SubscriptionTest.aStaleDeliveryAfterTheScanOfAResetIsCorrected`.
