# Bug 1020: a signal handler's exception dropped a record's reference list

- **Found by:** a model's independent test.
- **Symptom:** The exception disappeared, the commit was saved, and every later pack refused.
- **Cause:** `find_references` took any `AssertionError`, `ValueError` and the like for a record that is no pickle.
- **Fix:** `parse_references` parses again, and propagates an error that does not repeat. The pack's verification uses it too. A refused
  pack clears `has_verified_references`, so the next one repairs a database that 0.4 has left in this state.
- **Remains:** A handler's `TimeoutError("timed out")` is still taken for the socket's, and becomes `UnavailableError`.
- **Cost:** A record that fails to parse is parsed twice. The pack after a refused one verifies every reference list again. Not timed.
- **Test:** `test_records.py`.
