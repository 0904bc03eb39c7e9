# Bug 984: jobs make other clients' transactions fail (open)

- **Found by:** a model's run of `bench batch --concurrent`, with 256 MiB of heap for each server.
- **Symptom:** Updates of the hot node fail with `QUEUE_TIMEOUT`, "a backlog for contended objects".
- **Cause, as far as measured:** Those updates are serial, so 50 a second need less than 20 ms each. Beside the jobs, the p99 of edits is 0.5 to 3 s. The reservations then queue, and the primary sheds them as it would in any overload.
- **Failed attempt** (`experiments/job-pause/changes.patch`, on af511e31): while two or more clients' reservations are delayed, the primary holds each commit of a job for up to 2 s.

| Code | Failed transactions | Render p99, ms | Edit p99, ms | Steal time, cores |
|---|---|---|---|---|
| Unchanged | 577 (8.05%) | 935 | 2,955 | 1.07 |
| With the pause | 199 (2.71%) | 207 | 956 | 0.06 |
| Unchanged | 329 (4.58%) | 164 | 457 | 0.12 |

Each row is one run of the case's command, on three CPUs of a busy host, so the gain is within the noise. Without jobs, nothing failed in any run.

**What stands in the way.** Renders commit nothing, and their p99 rose from 5 to 207 ms even with the pause. So the jobs probably take the time outside the primary's queue of commits: in the reads of the scan, in
receiving uploads, and in their own threads on the same CPUs. No profile has confirmed that. Never shedding beside a job would leave a real overload without a bound, and was not tried.

**Case:** `known-bugs/cases/jobs_fail_hot_updates.sh`. It depends on timing.
