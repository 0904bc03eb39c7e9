# Defects of earlier systems, as tests

Before designing, we collected 51 defects from the histories of ZEO, ZODB, NEO, RelStorage, Redis,
Hazelcast, Infinispan and GemStone, and restated each as an interleaving. This entry gives each one's
test here, or the reason why it cannot happen. `X@1` is the version of X that commit 1 wrote.

`LoadOrderingTest`, `ReconnectionTest`, `LeaseTest` and `CommitTest` run the real client against a
server that the test plays message by message. `TransactionTest`, `OutageTest` and
`HistoryIdentityTest` use real servers.

## Loads racing with invalidations

| # | Defect | Test |
|---|---|---|
| 1 | The caller fills the cache after the invalidation has passed (ZEO) | `LoadOrderingTest.replyBeforeItsInvalidationIsClosedEvenIfTheCallerHasNotWoken` |
| 2 | An open reply arrives after its invalidation (ZEO) | `LoadOrderingTest.replyAfterItsInvalidationServesOnlyTheOldSnapshot` |
| 3 | Only one of several invalidations is remembered (NEO) | `LoadOrderingTest.lateReplyEndsAtTheLowestOfSeveralInvalidations`; for one at the version's own TID, row 6 |
| 4 | A closed reply precedes its invalidation (NEO) | `LoadOrderingTest.closedReplyBeforeItsInvalidationMergesWithIt`, `CacheRangeTest.closedReplyMergesWithAnOpenEntryBeforeItsInvalidation` |
| 5 | A fetch fills under another fetch's record (Hazelcast, Infinispan) | `LoadOrderingTest.overlappingLoadsOfOneObjectKeepTheirOwnInvalidations` |
| 6 | An own write is cached after a later invalidation (Hazelcast) | `CommitTest.ownWriteOverwrittenBeforeItsAcknowledgmentIsCachedAsClosed` |
| 7 | An invalidation lands inside a reply (Redis) | `FrameCodecTest.shorterMessagesOvertakeAChunkedMessage`, `FrameCodecTest.everyMessageSurvivesDeliveryInSingleBytes` |
| 8 | An entry loses its end TID while it moves (NEO) | `CacheModelTest.everyHitMatchesTheHistory` |
| 9 | Creation does not end a cached absence (ZEO) | `LoadOrderingTest.cachedAbsenceEndsWhenTheObjectIsCreated` |
| 10 | A read check is announced as a change (NEO) | `TransactionTest.checkedObjectIsNotInvalidated` |

## Snapshots and order

| # | Defect | Test |
|---|---|---|
| 11 | A starting transaction drains an invalidation above its snapshot (ZODB) | Cannot happen: transactions hold no list of invalidations, and decoded objects are keyed by version. `ObjectDatabaseTest.decodedObjectsAreSharedPerVersion` |
| 12 | The watermark moves before every layer has the commit (ZEO) | `LoadOrderingTest.watermarkIsPublishedOnlyAfterEveryRangeOfTheBatchIsClosed`, `RangeTableInterleavingTest.readerNeverUsesAnOpenRangeThatItsWatermarkHasClosed` |
| 13 | A reader sees a split leaf without its parent (ZODB, Redis) | `TransactionTest.snapshotSeesBothChangesOfACommitOrNeither`, `ConcurrentTreeTest.readerSeesASplitLeafAndItsParentTogether` |
| 14 | The store publishes a commit object by object (ZODB) | `ServerCoreTest.publishesNothingBeforeTheEntryIsDurable`, `TransactionTest.concurrentIncrementsAreNeverLostOrSeenApart` |
| 15 | An own commit is applied out of order on another thread (NEO) | One thread applies both. `CommitTest.acknowledgmentThatOvertakesItsInvalidationIsNotBelieved`, and row 6 |
| 16 | Two senders reorder batches (Hazelcast) | `ReconnectionTest.omittedInvalidationStopsServingAndVerifiesAgain` |
| 17 | One client is skipped when another disconnects (ZEO) | As row 16; each connection has its own cursor |
| 18 | Only the last subscriber is told (Redis) | `TransactionTest.everyClientHearsOfEveryCommitInOrder` |
| 19 | A client misses its own commit (Infinispan, Hazelcast) | `CommitTest.nextTransactionReadsTheOwnCommitFromTheCache` |
| 20 | A savepoint moves the snapshot (ZODB) | There are no savepoints, and a snapshot's TID is final. `LoadOrderingTest.openTransactionKeepsItsVersionAcrossLaterCommits` |
| 21 | The last entry of an unordered catch-up wins (RelStorage) | `ReconnectionTest.repeatedChangesOfOneObjectInACatchUpEndItsRangeAtTheFirst` |

## Reconnection and slow clients

| # | Defect | Test |
|---|---|---|
| 22 | A live invalidation overtakes the catch-up (ZEO) | `ReconnectionTest.readsWaitUntilCatchUpHasJoinedTheLiveStream` |
| 23 | A reply from before a reconnection fills the cache (NEO) | `ReconnectionTest.replyFromAnEarlierConnectionIsDiscardedAndTheLoadIsRepeated` |
| 24 | Recovery misses an upper cache layer (NEO, GemStone) | `ReconnectionTest.resetReachesTheCacheOpenTransactionsAndObservers`, `ObjectDatabaseTest.decodedCacheSeparatesGenerations` |
| 25 | Catch-up does not advance the snapshot (ZODB) | As row 22 |
| 26 | A cache passes verification against a restored backup (ZEO) | `HistoryIdentityTest.cacheIsDiscardedAgainstAnOldCopyOfTheData` (server below, at and above), `HistoryIdentityTest.runningClientFailsWhenItsServerReturnsWithAnOldCopy` |
| 27 | A disconnected client serves hits (ZEO) | `ReconnectionTest.disconnectedClientRefusesHitsBeginsAndCommits`, `OutageTest.unreachableServerMakesCacheHitsFailAndReturnsToTheSameCache` |
| 28 | A silent connection looks open (Redis) | `LeaseTest.silentServerIsLeftForAnotherWellBeforeTheLeaseEnds`, `LeaseTest.pausedClientRefusesHitsBeforeAnyTimerHasRun`, `LeaseTest.bufferedPongDoesNotReviveAPausedClient` |
| 29 | A change before resubscription is lost (Hazelcast) | `OutageTest.diskCacheSurvivesRestartsOfBothSidesAndLosesOnlyWhatChanged` |
| 30 | A wrong starting sequence discards a valid cache (Hazelcast) | As rows 22 and 29 |
| 31 | A server restart forgets recent changes (ZODB) | As row 29; at scale, `tidemark bench restart-storm` |
| 32 | A client gets another database's history (ZODB) | `HistoryIdentityTest.anotherDatabaseAtTheSameAddressStopsARunningClientAndResetsAStartingOne` |
| 33 | A slow client exhausts memory or stalls writers (Infinispan) | `ServerCoreTest.stalledClientGetsEveryInvalidationBeforeItsPong`; at scale, `tidemark bench slow-client` |
| 34 | Tracking state is dropped without notice (Redis) | `OutageTest.cacheOlderThanTheRetainedChangesIsResetExplicitly` |
| 35 | Unused OIDs are issued again (NEO) | `OutageTest.unusedOidsAreNotIssuedAgainAfterARestart`, `ReconnectionTest.unusedOidsAreDroppedAtReconnection` |

## Persistent caches

| # | Defect | Test |
|---|---|---|
| 36 | The stored watermark runs ahead of stored invalidations (ZODB) | `CacheRangeTest.checkpointOmitsChangesThatFollowItsPosition`, `CacheDirectoryTest.killedProcessReleasesItsSlotWithAConsistentCheckpoint` |
| 37 | Verification changes the index but not the file (ZODB) | The second restart of row 29 |
| 38 | A torn or damaged record (ZODB) | `CacheDirectoryTest.flippedRecordBytesCostOnlyThoseRecords`, `CacheDirectoryTest.checkpointWithAnyFlippedByteOrTruncationIsIgnored` |
| 39 | Two processes open one cache (ZODB) | The second takes another slot. `CacheDirectoryTest.warmestFreeSlotIsChosen` |
| 40 | Two processes save into one cache (RelStorage) | Cannot happen: a slot has one owner, and its watermark is stored in the same file as its index. Row 39 |
| 41 | An invalidation at a version's own TID empties it (ZODB) | `CacheRangeTest.invalidationAtOrBelowTheStartLeavesTheRangeOpen` |
| 42 | A stale entry conflicts forever (ZODB, RelStorage) | `CommitTest.staleCacheEntryFailsOneCommitRaisesTheAlarmAndIsDiscarded`, `ServerCoreTest.staleReadAtACurrentSnapshotIsACacheFault` |

## Commits, trees and storage

| # | Defect | Test |
|---|---|---|
| 43 | An insert merges into an unlinked leaf (ZODB) | `ConcurrentTreeTest.insertIntoALeafConflictsWithUnlinkingIt` |
| 44 | A leaf is chosen through a changed parent (ZODB) | `ConcurrentTreeTest.leafChosenThroughAChangedParentStillCoversItsKey`, `TransactionTest.writerOfACheckedObjectIsOrderedAfterAVotedTransaction` |
| 45 | A conflict precedes the winner's invalidation (NEO) | I6 forbids that order. `CommitTest.retryAfterAConflictReadsTheWinner` |
| 46 | A read returns aborted bytes (ZODB) | Votes write nothing. `TransactionTest.abortedVoteLeavesNoTraceAndReleasesItsLocks` |
| 47 | A lost acknowledgment is reported as an abort (ZODB) | `CommitTest.lostAcknowledgmentIsResolvedByQueryAndInstallsNothing`, `CommitTest.unreachableClusterGivesAnUnknownOutcomeThatResolvesLater` |
| 48 | Garbage collection deletes a reachable object (RelStorage) | Cannot happen: only a transaction deletes objects. Reclamation removes superseded versions, never current ones. |
| 49 | A reclaimed version is replaced by another (ZEO) | `OutageTest.openSnapshotPinsItsVersionsAndAReclaimedOneIsRefused`, `LoadOrderingTest.reclaimedSnapshotFailsAloneAndIsNeverAnsweredWithAnotherVersion` |
| 50 | One commit holds two records of an object (ZODB) | A vote's OIDs must ascend strictly. `TransactionTest.lastOfSeveralWritesToOneObjectIsSaved` |
| 51 | A second server opens the same data (ZODB) | `OutageTest.secondServerOnTheSameDataIsRefused` |

ZODB's two race workloads (counters incremented together, and alternately) infer staleness from
application invariants. The simulation and `tidemark torture` compare every read with the full commit
history under delays and disconnections, which detects everything that those two do.
