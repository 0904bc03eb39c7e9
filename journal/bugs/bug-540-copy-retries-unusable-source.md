# Bug 540: a store copy retried a dead member forever

**Found by** a model's reading of the order of sources, and then by the undo checker under lost disks, in which two receivers asked each other until the run was ended.

**Symptom.** The primary lacks old history after its own copy. A second voter needs a copy, and the third is dead or needs one too. No copy starts, so the cluster
commits nothing although a majority runs. A dead read replica or the dead voter that is being replaced could block a copy in the same way.

**Cause.** Sources were sorted by whether they had reported a history floor. A silent or empty member reports none, so it preceded the primary, and
`CopySourceSelector` retries the first source without limit. That was written when the first was always the primary.

**Fix.** `HistorySurvey` puts a member before the primary only if it has just reported that it serves, has the free space to keep an export, and has more history.
The survey is repeated for each attempt. Skipping a failed first source in the selector was rejected: one broken connection would then cost the receiver the history.

**Test.** `PartialHistoryTest.deadMemberDoesNotBlockCopyFromPrimaryWithoutHistory`.
