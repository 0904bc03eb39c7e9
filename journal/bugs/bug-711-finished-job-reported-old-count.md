# Bug 711: `updateAll` under a finished job's name reported changes that it did not make

- **Found by:** a model's independent test.
- **Symptom:** With a used name and another function, the call returned 10 and changed nothing.
- **Cause:** The result was the count of all calls of the job, also if this call found it finished.
- **Fix:** Such a call returns 0 and logs a warning that names `deleteJob`.
- **Rejected:** A fingerprint of the function omits callees and captured values, and changes with each deployment. An exception would
  break the documented repetition after an unknown outcome, and a migration that runs at every start.
- **Remains:** The name alone identifies a job, so an unfinished one continues with whatever function it is given. That is how a corrected
  function resumes it.
- **Cost:** Of two concurrent calls, one that starts after the end returns 0 instead of the total.
- **Test:** `JobOutcomeTest.aCallOfAFinishedJobReportsNoChange`.
