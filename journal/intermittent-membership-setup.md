# A test's set-up assumed that the leader stays

**Found by** CI, once: `RejoinTest.readReplicasDoNotCountTowardLeadersQuorum` failed with "This server lost its leadership; the
membership change may still commit". The same test then passed 80 of 80 runs on a busy host.

**Cause.** The set-up added three read replicas with one request each. A leader may hand over at any time: with the tests' election
timeout of 250 ms, one synced write that stalls for half a second is enough. The failed run's log was not kept, so what ended that
leadership is not known.

**Fix.** `FaultyCluster.changeMembers` repeats the request at the current leader, and `DivergedHistoryTest` uses it too. No assertion or
timeout changed, and the product is unchanged.
