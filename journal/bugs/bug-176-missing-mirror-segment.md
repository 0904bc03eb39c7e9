# Bug 176: a missing segment of the node mirror is not detected

- **Found by** an independent model-written test of the node mirror.
- **How it showed.** After a segment of the mirror was deleted, a restart accepted the mirror without a warning. One bit flip in the store
  and a crash then required `member recover`.
- **Cause.** A store opens without a segment, and the start checked only the mirror's last TID. `FileMonitor` did not watch the mirror.
- **Fix.** A start names the missing segments that may hold current versions, repairs the store from the remaining ones, and rebuilds the mirror.
  A running server stops and names a lost file of the mirror, as for any other file in `state/`, and writes a lost manifest again.
- **Cost.** One `stat` for each segment of the mirror at each start, and for each of its files every second.
- **Test.** `NodeMirroringStoreTest.mirrorWithAMissingSegmentIsRebuilt` and `LostFilesTest.standaloneServerStopsWhenNodeMirrorSegmentIsDeleted`.
