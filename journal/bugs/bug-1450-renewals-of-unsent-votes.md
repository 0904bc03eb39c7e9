# Bug 1450: renewals of unsent votes delayed pongs and replies on a slow link

- **Found by:** CI, in one run of the model-written `SlowTransfersTest`: one of 512 concurrent commits ended with an unknown outcome and an expired lease.
- **Cause:** The client renewed each of its 128 open votes every 250 ms, also those that had not left its queue. The primary refused each
  such renewal. Both together were 2.4 MB in 40 s, on the ordered lane. By reading, a short stall shrinks that lane's window below
  this rate, because credit waits behind the upload, and pongs and `Saved` then queue behind the refusals.
- **Fix:** `LockWaits` renews only a request that has been sent. The primary does not know any other.
- **Measured:** 512 commits of 32 KiB through a link of 420 KB/s, which stalls once. The table has the longest `beginLatest` beside them,
  in one run each. The failure in CI itself did not recur, so its trigger is inferred.

  | Stall | Before | After | Bytes before | Bytes after |
  |---|---|---|---|---|
  | None | 0.7 s | 0.6 s | 19.6 MB | 17.3 MB |
  | 1 s | 3.7 s | 1.6 s | 20.0 MB | 17.3 MB |
  | 2 s | 3.7 s | 2.6 s | 20.1 MB | 17.3 MB |

- **Wrong guess:** A long first round trip, which enlarges the bulk window. Delays of up to 200 ms each way raised that wait to only 1.2 s.
- **Cost:** One comparison for each open request every 250 ms.
- **Test:** `SlowUploadTest.unsentVoteIsNotRenewed`, which fails without the fix. `SlowTransfersTest` is unchanged.
