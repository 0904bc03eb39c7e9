# Bugs 1460 and 1461: `gc` and `access grant` relied on a primary of 0.5

- **Found by:** a model's independent test of the upgrade steps, with a server of 0.4.
- **Symptom:** After `history trim --keep 0s`, `gc --keep 1h --dry-run` selected an object that was seconds old (1460). `access grant` printed
  a list of types, although the stored grant admitted any type (1461).
- **Cause:** Only the primary refused a snapshot before the history (bug 761); that of 0.4 collects at its horizon. It also drops the types
  when it encodes the policy again, and the command printed the policy that it had sent.
- **Fix:** `gc` compares the start of `--keep` with the horizon itself. `access grant` reads the policy back and prints that. It exits with 1
  if an explicit `--type` was dropped.
- **Limits:** A trim between the check and the start of the run is not noticed by a primary of 0.4, which also lacks the check of a mounted ZODB
  database. So the upgrade step still says to run no `gc` until all servers are upgraded. The grant is stored even if the command fails.
- **Cost:** One more request for each of the two commands.
- **Tests:** `HistoryCommandsTest.gcRefusesAKeepBeyondTheHistoryBeforeAskingThePrimary` and `GrantTypesTest`. Neither starts a server of 0.4;
  both commands were run against one, before and after the fix.
