# Bug 58: a standalone server lost a deleted segment that it had open

**Found by** an independent model-written test of the documented limits.

**Cause.** The server stopped as soon as it noticed the deletion, which closed the file's last descriptor.

**Fix.** Before it stops, `DeletedFiles` copies each such file back through `/proc/self/fd`. The server still stops: its writers
hold the deleted inode, and the next start replays the log from the last checkpoint. The store opens every segment
at its start, so an unread one has a descriptor too.

**Cost.** The stop waits for the copy. A start opens one descriptor for each segment.

**Test.** `LostFilesTest.standaloneServerWritesDeletedOpenSegmentAgainBeforeItStops` and
`standaloneServerWritesDeletedUnreadSegmentAgainBeforeItStops`.
