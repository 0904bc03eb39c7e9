# Bug 885: during a store copy, a small lack of space took all history

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** The primary lacked 80 MiB while it was a copy's source. 1 of 1,920 versions stayed readable, and no byte was freed.
- **Cause:** History shortened until the free space rose, but the copy kept the store from deleting anything. A backup's hard links do the same.
- **Fix:** Files that the horizon has passed count as free, whatever delays their deletion, and nothing is shortened unless some file waits for the
  horizon. So a copy or a backup costs no more history than the lack itself ([design](../full-disk-recovery.md)). The reproduction keeps 1,659 versions.
- **Cost:** While space is low, each barrier visits the store's segments.
- **Test:** `SmallDiskTest.historyShortensByAboutTheLackingSpace`, in which 0.4 loses all 2.4 MB for a lack of under 0.3 MB, and
  `FullStoreTest.segmentsThatACopyOrAnExportHoldsCountAsReleased`.
