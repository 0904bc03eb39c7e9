# Bug 716: a pause of a minute beside a dead voter left no primary

**Open again beside a silent voter.** The fix below let one partitioned voter revive a replaced cluster, so every voter must now answer
([bug 1200](bug-1200-witness-revives-recovered-cluster.md)). The rest of this entry describes the first fix.

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** One of three voters was dead, and another got SIGSTOP for 62 s. Nothing committed afterwards until an operator acted. A crash with a restart
  after a minute had the same effect. Release 0.3 continued.
- **Cause:** [Expiring markers](bug-51-second-cluster.md#expiring-markers) treated an expired marker as a lost one. It still proves the disk; what it no longer
  excludes is a forced recovery in the meantime.
- **Fix:** No voter is verified after a recovery, so any verified voter is a witness that none has run (`WitnessSearch`). The expired server asks with a fresh
  nonce, and neither votes nor appends until the reply. To Raft it has then only paused for longer. It keeps its marker, unrenewed, so a restart during the search searches again.
  A start with an expired marker now takes the same path as a pause.
- **A restored machine stays unverified.** If the wall clock has gained a second on the monotonic clock, the marker is deleted as before ([bug 59](bug-59-restored-memory.md)).
  A pause between the two readings would look like that, so `HostTime` repeats a reading that took over 250 ms.

| Option | Verdict |
|---|---|
| Count an expired voter's votes and acknowledgments beside one that never expired | A third kind of quorum in `RejoinGate`, and the fence would have to run on unverified servers. Not built |
| Let the server take part as unverified, and accept a witness at any time | Unsafe in the model: it can append its own newer nonce unchecked |
| Only a voter that ran throughout the pause is a witness | Needs a durable time in the marker, and the model shows no need for it |
| Any verified voter is a witness, before the first vote or entry | Chosen |

`models/rejoin.pml`, with three candidacies unless stated:

| Voters | Terms | Faults | Rule | Result |
|---|---|---|---|---|
| 3 | 2 | Recovery, 2 pauses | Whole | Safe, 528,816 states |
| 3 | 2 | Recovery, 2 pauses, 1 deposit | Whole | Safe, 16.9 million |
| 4 | 2 | Recovery, 2 pauses | Whole | Safe, 4.1 million |
| 5 | 2 | Recovery, 2 pauses; two candidacies | Whole | Safe, 7.2 million |
| 3 | 3 | 1 pause, 1 loss | Whole | Safe, 9.5 million |
| 3 | 3 | 1 pause, 1 move | Whole | Safe, 15.7 million |
| 3 | 2 | Recovery, 2 pauses | An unverified voter is a witness | Violated after 49 |
| 3 | 2 | Recovery, 2 pauses | A reply counts after another expiry | Violated after 3,985 |
| 3 | 3 | 1 pause, 1 loss | The search outlasts a reboot or loss | Violated after 90,202 |
| 3 | 3 | 1 pause, 1 move | A witness counts after a vote or an entry | Violated after 1,068,412 |

- **Cost:** One more reading of the monotonic clock in each event of the Raft thread. Release 0.4 is no witness: the request is a withdrawal of token 0, which it refuses.
  Beside such a primary, an expired server rejoins 2 s later than before.
- **Given up:** A voter that runs behind a partition throughout `member recover` can now verify one that was down. The failure model already requires that both are down.
  The two have the same inputs as when the survivor is merely dead, and must commit then. A hypervisor that advances the monotonic clock of a restored machine makes it look paused.
- **Remains:** With the third voter dead, two that are stopped for the same minute wait for it: they cannot tell that from a recovery of the third.
- **Tests:** `HealthyMajorityTest`, whose 12 scenarios all fail on release 0.4. `MarkerExpiryTest.expiredMarkerCountsOnceAVerifiedVoterAnswers`, and for safety
  `replyOfAWitnessDoesNotOutlastAnotherPause` and `witnessVerifiesNoServerThatWasRestored`.
