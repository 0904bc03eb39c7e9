# Bug 805: a pack without collection never freed the bytes of blobs

- **Found by:** a model's independent test.
- **Symptom:** A mounted database had 21.6 MB of current objects, against 1.0 MB.
- **Cause:** Only the collector deletes a blob's bytes, and zc.zodbdgc cannot see them.
- **Fix:** Such a pack runs the collector with `blobsOnly`, in which every object but blobs and chunks is a root.
- **A primary of 0.4** ignores tagged fields, and would collect what other databases refer to. So the request sets the untagged `dryRun`, and
  a tagged flag cancels it. That needs no new protocol version, and also covers a standby of 0.4 that forwards the request.
- **A damaged retired set** makes the next primary mark again (bug 705), which would have been a full collection. The set's commit therefore
  stores an empty object under a reserved OID. The index has its TID even if every record is damaged. The commit's metadata was rejected for
  this, since the change log may have lost it.
- **Cost:** A pack without collection now reads every record on the primary.
- **Tests:** `test_pack_without_collection_frees_replaced_bytes`, `CollectionGuardsTest.runOverBlobsKeepsEveryOtherObject` and
  `MessageCodecTest.collectionOfBlobsIsADryRunForAServerThatDropsTaggedFields`.
