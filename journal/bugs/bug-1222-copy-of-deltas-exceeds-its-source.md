# Bug 1222: a store copy of logged deltas was twice as large as its source

- **Found by:** a model's independent test with server processes, on bc565ad8. No release has the bug.
- **Symptom:** 300 objects of 6,000 bytes had updates of a twentieth. A standby with a new disk of the same size filled it, and never completed the copy.
- **Cause:** The source sent each [logged delta](../log-deltas.md) as a whole version. The receiver encoded it again as a difference from the last whole record, which includes
  all earlier changes. The check of the receiver's space assumed the source's size.
- **Fix:** A logged delta that follows its intact predecessor in a chunk is sent as it is, like the patch of a node. The receiver lets the chain grow as long as on the source.
  Only a store at level 4 has such deltas, and a receiver of 0.4 stops at that level's checkpoint, before any chunk.

| The original case, a store of 271 MiB | Transferred | Receiver |
|---|---|---|
| bc565ad8, in the original test | 2.09 GB | 591 MiB; never completes on 600 MiB |
| Release 0.4, in the original test | 957 MB | 272 MiB, serves in 8 s |
| Now, on ext4 and on a tmpfs of 600 MiB | 269 MB | 272 MiB, copied in 3.5 and 2.8 s |

- **Rejected:** Apply's limit of 4 to 12 deltas on the receiver. If the source's chains were not in memory, they have up to 64, and the test's copy was then 1.8 times its source.
- **Cost:** If the receiver already has a damaged record in place of a delta's base, the later deltas of that chain load as damaged until a peer repairs them, as after apply.
- **Tests:** `LoggedDeltasTest.aCopyTransfersAndStoresNoMoreThanItsSourceHas` fails without either part. `aCopyOfALongHistoryTakesFewReadsForEachVersion` now compares the imported
  store with the model, instead of the sent envelopes.
