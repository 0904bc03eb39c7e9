# Bug 927: the servers of `cluster start` ignored `TIDEMARK_JAVA_OPTIONS`

- **Found by:** a model's independent test.
- **Symptom:** With `-Xmx300m` in the variable, a server had a quarter of the machine's memory.
- **Cause:** The launcher script reads the variable, and local servers do not start through it.
- **Fix:** `cluster start` passes its options, then those of `--jvm-option`, which the manual now names.
- **Cost:** None. An option that only one process can use, such as a debugger's port, now reaches the servers too.
- **Test:** `ClusterStartTest.serversGetTheOptionsOfTheVariableBeforeThoseOfTheFlag`.
