# Bug 713: a damaged access policy failed open

- **Found by:** a model's independent test of release 0.4; the manual stated it.
- **Symptom:** After one flipped bit and a restart, a revoked certificate read every object.
- **Cause:** The monitor logged the failure and kept the empty list of revocations.
- **Fix:** An unreadable policy admits only the roles `admin` and `server`. See [the design](../access-unknown-means-refuse.md).
- **Not done:** A second copy in the node mirror. A replicated server repairs the record from its peers, and a standalone one refused commits already.
- **Remains:** While every copy is damaged, a revoked administrator is admitted too: nothing is left that names it, and someone must be able to reset the policy.
- **Changed test:** `DamagedPolicyTest` required that an application connects and then has its commit refused. It now requires that it cannot connect, and makes
  the former check with an administrator.
- **Cost:** While every copy of the policy is damaged, applications cannot read either. [The design](../access-unknown-means-refuse.md#cost)
  has the CPU time.
- **Tests:** `DamagedPolicyTest`, `AccessGuardsTest.policyIsRestartedDamagedAndAbsent`.
