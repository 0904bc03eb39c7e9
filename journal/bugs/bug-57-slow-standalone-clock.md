# Bug 57: `restore --to TIME` gave a later state after a slow clock

- **Found by** an independent model-written test of the documented limits. Fixed in 0.4 by [the last section](#each-commit-carries-its-clients-time); the others describe 0.3.
- **Symptom.** A standalone server started with a clock 10 s slow, and the restore included a commit from 4 s after its target.
- **Cause.** Nothing compared that server's clock with another.
- **Fix.** It asks each client for its wall clock before a pong, at most every second. The round trip bounds the reading, so a delay
  cannot pass for a wrong clock. If a client differs by more than 1 s, commits record its time as their alternative, and a restore
  refuses a target between the two. A client never changes a TID or the first time. One client on another machine that agrees with the
  server overrules all others for 25 hours; one on the server's machine reads the same clock, and does not.
- **Three gaps of the first version,** found by an independent model-written test of restores. A container's bridge address passed for
  another machine: the reading now includes the monotonic clock, which all processes of a kernel share. A disagreement was forgotten
  after 10 s, and now lasts 25 hours too. A restore with the same slow clock dropped the client's time as future, and now does so only
  beyond a day.
- **Two more gaps,** found by an independent model-written test of the operator's tools. A confirmation from before a pause of the
  server's machine was extrapolated with the clock that had stopped, and overruled every later reading. It now overrules only the
  connections that already differed when it arrived, so a wrong client that reconnects is believed until the next confirmation. And for
  10 minutes after a step of the wall clock, the clients were not consulted. Of the wall clock and a client, the alternative is now the
  one that is farther from the first time, or the later one if they lie on both sides.
- **Rejected.** A field in `Ping` makes servers of 0.2 close the connection, so the server asks under a request ID that clients of 0.2
  ignore. The backup's clock alone dates only the periods in which a backup ran.
- **Cost.** Two small messages a second for each client of a standalone server. If its only other machine has a wrong clock, nothing
  tells which is right, and a restore to a time near a commit is refused; a TID still works.
- **Tests.** `RestoreTest.slowClockDoesNotSelectALaterCommit`, `ClientClocksTest`, `ClusterClockTest`, `TimeTargetTest`.
- **What remains.** If every client shares the server's clock or runs 0.2, all inputs equal those of a correct clock at an earlier time,
  so no rule can tell the two apart. Expected failure: `RestoreTest.slowClockWithoutASecondClockDoesNotSelectALaterCommit`.
  The same holds for a pause: to a client of 0.2 that connects after it, the server's inputs are those of an earlier connection without a
  pause. The last section covers a client that the server knew before the pause.

## A clock that is over a day slow

- **Cause.** A restore with that clock saw the clients' times as far in the future, and dropped them.
- **Failed attempt.** Never dropping an alternative refuses what 0.2 restores, a time during a forward step of the server's wall
  clock: `BackupTest.restoresToATimeWhileTheClockIsAheadAndKeepsTidsNearIt` failed. Both cases recorded the same pair of times.
- **Fix.** A byte between the two times says that a client's clock was ahead, and a restore drops neither time of such a commit.
  Release 0.2 reads only the ends of that field. Records without the byte keep the limit of a day.
- **Cost.** A client that is days ahead causes refusals, as one that is hours ahead does, until another machine confirms the server's clock.
- **Test.** `TimeTargetTest.clockThatIsTwoDaysSlowDoesNotSelectALaterCommit`, and the `P2D` case of the test below.

## The first commit after a pause

- **Found by** an independent model-written test of restores. The server's machine paused for 4 s with all its clocks, and a client with a
  correct clock committed meanwhile. `restore` exited with 0 and included that commit, which was requested 1.3 and 2.9 s after the target.
- **Cause.** The server dated the commit before it had a new reading, and extrapolated the previous one with the clock that had stopped.
- **Fix.** A client that has been asked once sends a reading before each vote and finish, unless it did so within 100 ms. That is a
  lower bound of the commit's time. Queued readings arrive in any order, so the latest disputing time counts, and a confirmation is as
  old as its query. With separate processes and a pause of 4 s, the restore now exits with 2.
- **Rejected.** The send times of pings need no new message, but may be 500 ms older than the commit, or more if the client stalls.
  A query before each commit would add a round trip.
- **Cost.** Up to 10 small messages a second from each committing client of a standalone server.
- **Tests.** `RestoreTest.commitAfterAMachinePauseIsNotSelectedByAnEarlierTime` fails without the client's reading.
  `ClientClocksTest.olderQueuedReadingsDoNotOverruleTheLatestAfterAPause` covers the order.

## The pings of release 0.2

- **Symptom.** A client of 0.2 committed every 500 ms, and the server's machine paused for 8 s. The restore held 25 commits that were
  requested 1 to 7.8 s after its target.
- **Fix.** A ping has the client's monotonic time. The client reconnects after 1.1 s of silence, but its commit IDs identify it on the next
  connection. A ping whose watermark was sent after some time was itself sent after that time; this is the client's baseline. If its clock
  has since gained over 1 s, plus 0.1% for drift, on both clocks of the server, that gives a lower bound of the time. It counts as a reading
  that can dispute a time but never confirm one. A delay only lowers the bound. The same restore now exits with 2, and one after a
  `SIGSTOP` without stopped clocks succeeds.
- **Why pings give no more.** The origin of a monotonic clock is arbitrary, so they say nothing about a clock that starts slow, or about a
  pause before the client's first baseline. Before its first vote, nothing identifies the client of a connection: names and addresses may be shared.
- **Cost.** The bound is up to two ping intervals, 1 s, below the true time. The server keeps 1,024 baselines.
- **Test.** `PingClockTest.pausesAreRecordedUntilTheWallClockIsCorrected` fails without the fix; the others cover delay and drift.

## Each commit carries its client's time

The design above extrapolated old readings with the very clock that was in doubt, and chose one of up to 1,024 clients for a record with
two times. Bugs 178, 180, 201, 218 and 219 came from that.

- **Rule.** Each vote and finish carries its client's wall clock. A standalone server adds the wait for locks, and stores the result in
  a field of its own. It judges nothing. `restore` refuses a target between the server's and the client's time of any commit, if they
  differ by over 1 s. That deleted `ClientClocks`, `PingClocks`, `PingClockReader` and `ClientNotices`, 430 lines.
- **Rejected: reuse the record's alternative time.** After a step of the wall clock there are three times, which is what caused bug 218.
- **Rejected: let a later undisputed commit settle the dispute,** as for a stepped clock. Its client may share the server's wrong clock;
  the case `later client shares a slow clock` then selects a later state.
- **Cost.** 13 bytes a request, and 10 a commit on a standalone server. One commit by a client that is a day off makes every time within
  that day need a TID; the refusal names the one that the server's clock gives. A request that takes over 1 s to arrive does the same
  for that interval.
- **Tests.** `TimeTargetTest.oneCorrectClockForEachCommitGivesTheRightStateOrARefusal` tries 20,000 random histories, and
  `RestoreTest.firstCommitsOfASlowServerAreDatedByTheirClient` replaces the expected failure. The tests of the deleted classes went with them.
- **What remains.** Clocks that are all an hour slow give the inputs of correct clocks an hour earlier. The failure model says so.
