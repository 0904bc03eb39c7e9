# Bug 767: a `gc` that was interrupted while it marked still deleted

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** The caller stopped at a report with the phase `MARKING`, and the garbage was deleted.
- **Cause:** The marking paused only 3 s after the last request, and a shorter one went on to the retirement.
- **Fix:** Only a request that arrives after the marking starts the retirement. A run that awaits it counts as paused only after those 3 s, so that two
  callers with different options do not drop each other's runs.
- **Cost:** Up to 250 ms for each run, the interval of the client's requests. An interrupted short run now holds history like a long one.
- **Test:** `CollectionGuardsTest.runThatIsAbandonedDuringAShortMarkingDeletesNothing`. `CollectionStepsTest` expected the end after two requests, and now
  expects `RETIRING` in between.
