# Bug 211: a query of an earlier snapshot made later queries count deleted members

**Superseded in 0.4** by [stored definitions](../stored-index-definitions.md) and [protected objects](../protected-objects.md): old indexes are rebuilt, and the checks below are deleted.

**Found by** an independent model-written test of typed objects.

**Symptom.** Under 0.2, a byte-level write deleted a member. In a process that could not store the verification, one query before that TID made all later queries include the member.

**Cause.** `IndexVerifier` reused a scan for all later snapshots. That is valid for completeness, but not for former members.

**Fix.** A scan of a snapshot before `openCollection` is cached separately, and only for that snapshot.

**Cost.** Queries of an unverified index read all members once for each such snapshot.

**Test.** `FormerMembersTest.queryOfAnEarlierSnapshotDoesNotChangeLaterResults`.
