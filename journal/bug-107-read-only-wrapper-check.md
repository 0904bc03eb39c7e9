# Bug 107: a read-only ZODB storage accepted a wrapper that connections bypass

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** Loads raised `UnpicklingError`, instead of `ZODB.DB` raising `Unsupported`.

**Cause.** The check stores a probe record through the wrappers, so it was skipped for a read-only storage.

**Fix.** A read-only storage accepts the probe, which never reaches the agent.

**Limit.** A read-only wrapper that refuses or drops the probe itself is not checked.

**Cost.** One probe when a read-only database opens.

**Test.** `test_wrappers.py`: `test_read_only_storage_refuses_only_a_bypassed_wrapper`.
