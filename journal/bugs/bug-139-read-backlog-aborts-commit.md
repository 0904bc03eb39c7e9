# Bug 139: queued loads on a saturated link aborted a long commit

- **Found by:** an independent model-written test of the fix for bug 98, which caused it. No release has it.
- **Symptom:** With 150 loading threads on a 12 Mbit/s link, the client changed servers every 10 s. A commit that took 16 s failed as not saved.
- **Cause:** The wait of a read included the time behind the client's own earlier replies, so a full link looked like a slow disk.
- **Fix:** A tick does not count for a read if an earlier read was answered in it, if only a part of a message arrived, or if more than
  64 KiB of sent bytes are unacknowledged and no ping after the read has been answered. Replies to later reads still do not hide the wait.
- **Failed first:** Without the condition on pings, a client that committed 100 KB 15 times a second never left a slow disk. An independent
  model-written test of the clients found that. It now moves after 2.2 s.
- **Failed second:** Pings pass the chunks of an upload, so with that condition an overdue read could again abort a long commit. A read now
  causes no move while a vote that is 2 s old may still be in transfer.
- **Cost:** A read on a slow disk can time out during such an upload. A client notices a slow disk later, or not at all, while it gets a reply to an earlier read in every tick.
- **Test:** `DegradedServerTest`: `clientStaysWhileEarlierReadsAreAnswered`, `clientStaysWhileAnUnchunkedReplyArrives`,
  `overdueReadDoesNotInterruptALongUpload`, `readWaitExcludesTheTimeBehindAnUpload` and `laterUploadsDoNotHideAnOverdueRead`.
