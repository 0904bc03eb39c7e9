# Bug 35: a backup failed or lagged because of one server

- **Found by** an independent model-written test of backups.
- **Symptom.** With two healthy servers, a backup exited if the first listed one installed a store copy, lacked space or had a damaged
  change file. If that server was silent, `--follow` lagged by 30 to 60 s.
- **Cause.** `Cluster.callAnyServer` always began at the first address, and moved on for only two error codes. Two refusals also had wrong codes.
- **Fix.** A call begins at the last successful server, and moves on unless every server would repeat the refusal. If all fail and one
  failure is transient, so is the result, and `--follow` waits. `changes` uses the same rule. A stopping server and an expired
  export answer `UNAVAILABLE`. A failed first copy releases its export.
- **Tests.** The three of `BackupServerFaultTest` fail without the fix.
- **Cost.** After a standby's failure, a running backup may stay on the primary.
