# Bug 980: a write of garbage during a sweep raised `AgentError`

- **Found by:** a model's reading of the code.
- **Symptom:** The manual promises a conflict, which frameworks retry.
- **Cause:** The agent reported `OBJECT_DELETED` as a permanent error.
- **Fix:** It has a status of its own, which the storage raises as `ConflictError`.
- **Cost:** One more status in the agent's protocol.
- **Test:** `test_write_of_a_collected_object_is_a_conflict` gets the same code from a write after the sweep. No test stops a sweep midway.
