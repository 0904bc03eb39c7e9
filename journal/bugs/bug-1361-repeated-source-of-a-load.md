# Bug 1361: a repeated `read` in the source of `insertAll` yields its values twice (refuted)

- **Found by:** a model's independent test. A `mapMulti` called its sink inside `read`, and an outage of 20 s repeated the body. The load
  stored 250,001 members for 200,100 source objects.
- **Why it is no bug of the load:** The stream did yield 250,001 elements, and the load stored and counted each once. `toList()` would
  have the same duplicates. The sink is a side effect in a body that may run more than once.
- **Not built:** Marking the enclosing `read` or `run` as unrepeatable with each value. It would also fail an `insertAbsent`, for which
  the repetition is harmless.
- **Change:** [The manual](../../docs/jobs.md#bulk-loads) says how to read a source from the database. It costs nothing, and has no test.
