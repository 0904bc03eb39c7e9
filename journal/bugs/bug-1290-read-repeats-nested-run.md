# Bug 1290: a retry of `read` repeated the commit of a `run` inside it

- **Found by:** a model's reading of the client, and then shown by a test.
- **Symptom:** A body of `read` called `run`, and then met an unavailable cluster or a reclaimed snapshot. `read` repeated the body, so the inner
  transaction was saved twice, without any error.
- **Cause:** The guard against a nested `run` covered only the bodies of `run`.
- **Fix:** `NestedRunGuard` counts the runs that may have committed inside a `read`, also inside a nested `read`. After one, a transient failure
  is thrown as a plain `TidemarkException`, like a failure of a `run`'s body after its own commit. A `run` that was definitely not saved does not
  count, and neither does `runIndependently`, which promises to be repeated.
- **Rejected:** Refusing `run` inside `read`, as inside `run`. Reading one snapshot while committing in batches is a correct use that works in 0.4,
  and a read-only transaction has no `afterCommit` to move the call to.
- **Cost:** One binding of a scoped value and one counter for each `read`; not measured. Such a `read` fails where it was repeated before.
- **Not covered,** as inside `run`: explicit `begin` and `commit`, other threads and other clients.
- **Tests:** `CallbacksTest.readIsNotRepeatedAfterItsBodyHasCommitted`, which fails without the fix, and
  `readIsRepeatedAfterAnIndependentRunAndAfterTheRunsOfAnOuterRead`.
