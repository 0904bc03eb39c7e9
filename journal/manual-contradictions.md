# Contradictions in the manual, and promises that it had dropped

**Problem.** A model's independent reading of the manual of 0.4 found 33 pairs of statements that disagree, and promises of 0.3 that no page stated any
more. For each we read the code, to learn which side was true.

**Result.** One was a bug of the product, the late backup alert. In the others, a short statement lacked an exception that the reference page had. The dropped
promises had been lost when the pages were shortened; the code kept them. Our first guess, that the buffer of `read` had lost its guard, was wrong.

## Contradictions

| One statement | The other | Resolution |
|---|---|---|
| A disconnected client refuses reads | It serves for a lease behind a silent partition; ZODB reads objects in memory | No change. P5 defines disconnection by the lease, since no client can notice silence sooner. The failure model has ZODB's memory |
| Every client learns every change | Summaries, and uncached maps, omit some | No change of a cached object is dropped. The consistency page now says so |
| The later writer conflicts | Writers of one node or counter both succeed; ZODB merges | No change. P4 and M1 make the key the unit, and ZODB merges in the application's process, after such a conflict |
| Commits have two phases on one server | One `Vote` includes the finish | The primary performs both phases. The architecture page says so |
| One object takes 50 updates a second | A queue for one object is overload | Fixed by [two round trips](hot-node.md). The upgrade note now gives the queue's 200 ms |
| Saved means acknowledged | Saved means durable on a majority | The first follows the second. P1, the glossary and the operations page state the order |
| A standalone server refuses a damaged log | It repairs or skips some damage | Both tables name the repair |
| An outcome is known for 24 hours | It is unknown without change records | That is the loss of every copy. The failure model names those records |
| Writers of different keys do not conflict | They can after a failover | M1, the guide and the client's page name the needless conflicts of M2 |
| Additions never conflict | They can after a restart of the primary | The same; the pages on counters and counts link to the rule |
| No write bypasses an index | A limited writer decides its entries | The library computes them, and its public API has no call that writes others. The index page names the remainder: a program that replaces the library |
| A TID of an abandoned history is refused | Not one that the old cluster issues later | The client's page says to stop the old cluster |
| The vote's timeout bounds a dead client's delay | A reservation adds 2 µs for each object | The setting names both |
| No application code runs under the session's lock | The observer of commit IDs does | I4 and the client's page name it. It must run before a commit is sent, and never runs between a read and its installation |
| "Not saved" is final | A commit in flight at a recovery gets `HistoryDivergedException` | It gets that only after the new cluster has answered "not saved". The page now lists all three results |
| Old data opens whole | Typed data of 0.1 to 0.3 needs a step | Both pages link to the step |
| `run` retries until its timeout | At most twice under overload | The guide and the Javadoc have the limit |
| Overload does not affect reads | Measured delays | Part of [overload control](overload-control.md) |
| Feed positions survive a recovery in place | A subscription needs a reset | Both hold, since its handler may have seen lost commits. The page on sites says so |
| Only an undo writes a deleted OID | So does `markAsUndo` | That declares an undo. The history page names it |
| An OID is never issued twice | Blocks of sorted runs reuse OIDs | Applications never get one twice. The glossary says so |
| An uncached map's invalidation names only the root | Also new nodes | The glossary was wrong |
| `onReset` means a discarded cache | It is also called for a kept one | The page and the Javadoc name both causes |
| A standalone server must be the only address | A recovered one need not be | The client's page has the exception |
| The backup alert fires after 26 hours | A backup can be continued for 25 | [Bug 1291](bugs/bug-1291-late-backup-alert.md) |
| Commits after a collection's snapshot stay undoable | Not those over versions without references | Already resolved: such an undo is refused, and G1 has the condition |
| An unknown Spring property fails the start | Not one from the environment | The page has the exception |
| A subscription leaves an idle database idle | It commits every 10 minutes | Already corrected in the Javadoc |
| Inserts are refused until a rebuild ends | Only until it starts | The upgrade page was wrong |
| `checkIndexes` reports each difference | The first 100 | The method's Javadoc was wrong |
| The node cache has 25% from `-Xmx8g` | From `-Xmx10g` | The shares give 10 GiB. The upgrade page was wrong |
| `member recover` drops the history | Not in place | The upgrade page has the exception |
| Only the listed steps affect programs | Four changes of 0.4 were not listed | The history of a copy, the snapshots of `verify` and the mirror's refusal are listed. The fourth [was false](bugs/removed-replica-keeps-running.md) |

## False passages

| Passage | Resolution |
|---|---|
| The progress listener of `updateAll` is optional | Not with a function that takes the snapshot. The page says so |
| The commits that `undo` skips | The list was already complete. Its message is [bug 1292](bugs/bug-1292-misleading-messages.md), with two others |
| A replacement machine needs only `systemctl start` | It refers to the deployment's user and unit |
| The archive's manual shows a plot that the archive lacks | `bin/package` includes it |

## Dropped promises

Each is in the manual again. The tests that are marked as new passed without a change of the code.

| Promise | Test |
|---|---|
| A view of the cache's memory throws after `read`'s callback, or on another thread. As in 0.3, other buffers are copies | `CallbacksTest.cacheMemoryCannotBeReadAfterItsCallback`; new: `cacheMemoryCannotBeReadByAnotherThread`, `retainedBufferOfAMissKeepsItsBytes` |
| A large object delays no ping or small commit, beyond the bytes in flight | `CreditTest` |
| A server refuses a heap below 256 MiB | `ServerConfigTest.heapThatIsTooSmallIsRefusedWithItsRemedy` |
| A commit whose size exceeds the heap is refused at once. The cost of a map's leaves is known only at its validation | New: `CommitQueueTest.commitThatExceedsTheHeapIsRefusedWithoutWaitingForTheBacklog` |
| `close()` on an interrupted thread keeps the cache | New: `InterruptedCloseTest` |
| A cache disk never ends the JVM | `CacheDirectoryTest.recordFileTruncatedWhileMappedCausesMisses` |
| No batch starves | `LongTransactionTest`, with 20,000 objects. One run with the limit of a million also won its second attempt, in 11 s |
| A listener survives an `Error` | `CallbacksTest.listenerKeepsReceivingAfterAnErrorOrAnInterrupt` |
| Idle replication connections exhaust no descriptors | `PeerNetworkTest.excessSilentConnectionsCloseTheOldestOfThemButNoMember` |
| A start after a renewal by root, or on another owner's volume | `PrivateFilesTest.anotherUsersFileAndDirectoryStayTheirs` |
| Nothing depends on the locale | Error Prone's `DefaultLocale` and `DefaultCharset` fail the build; `LauncherTest.relativePathsNeedNoLocale` |
| A removed server stops and retires its directory | `MembershipRulesTest.runningServerStopsAfterItsRemoval` |

## Not restored

| Promise | Why |
|---|---|
| A client that needs 60 s for a reply is disconnected | That bounded the reply's memory. A large reply now costs an offset, and the limit would only end loads that make progress |
| A standalone server without its node mirror accepts writes of maps | A crash after damage to such a leaf then needs `member recover`, which is [bug 9](bugs/bug-09-write-into-damaged-leaf.md). The refusal ends by itself once there is space |
| `backup --follow` rereads 1 TiB in 9 hours | It does in a directory, and the manual now says so. On S3, changed bytes can take 30 days to show, while missing or truncated files take an hour. Only a read shows them, and S3 charges for each |
| Revoking a server's certificate | It was never promised. Clients would still accept the certificate, so the manual has the steps to replace the authority |
| Every use of the heap is within a share | The scrubber, `verify`, the collector, repairs and a commit's reference check may each hold one whole object, and merges of sorted runs are outside too. The manual lists them; they are bounded, but not charged |
