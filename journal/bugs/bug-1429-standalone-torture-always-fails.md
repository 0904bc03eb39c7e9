# Bug 1429: `torture --voters 1` always failed

- **Found by:** a model's comparison of the manual's pages, and then shown by a run. The fix of [bug 718](bug-718-restarted-client-ignores-rollback.md) caused it; no release had it.
- **Symptom:** The run ended with exit code 1 and a `HistoryDivergedException`, in place of its report.
- **Cause:** Its last step rolls the only disk back, and still expected a restarted client to discard its cache. No test ran that step.
- **Fix:** The restarted client must refuse to start, and a new one must read the surviving version.
- **Cost:** One more run of `torture` in the build.
- **Test:** `TortureCommandTest`, with one voter.
