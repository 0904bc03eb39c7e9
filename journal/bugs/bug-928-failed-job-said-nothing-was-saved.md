# Bug 928: a failed job said that nothing was saved

- **Found by:** a model's independent test.
- **Symptom:** An interrupted `updateAll` threw "nothing was saved" after changing about 22,000 members. So did `deleteAll`, the bulk loads
  and `buildIndex`, also in an outage. `UnavailableException` promises that a retry is safe, which is false for `insertAll`.
- **Cause:** The jobs passed on the exception of one transaction or wait.
- **Fix:** `JobOutcome` counts the members that a call has saved, and notes an unknown outcome on any of its threads. Once there is either,
  a client's exception becomes the cause of an `IncompleteJobException`, which has the count and tells how to resume. Before that it
  passes unchanged, so a limited certificate still gets `RefusedException`. An index build wraps every such failure after its definition.
- **Rejected:** Rewording the message and keeping the type. The type itself makes the false claim.
- **Failed first:** Wrapping the refusal of a damaged member in an index build broke five tests. The manual's repair depends on its code, so it passes.
- **The same mistake elsewhere:** `dropIndex`, `dropCounts`, `dropMemberCount`, `migrateTypes`, `tidemark index` and a build that first starts the
  rebuild of an old collection passed on the exception of one step. They now follow the same rule. The command keeps the exit code of the cause.
- **Cost:** A program that catches `UnavailableException` to resume a job must catch the new type; it is an upgrade step.
- **Test:** `JobOutcomeTest`, which injects four faults at every step of four jobs, an outage at every step of a build, a rebuild and a drop, and one into a migration.
