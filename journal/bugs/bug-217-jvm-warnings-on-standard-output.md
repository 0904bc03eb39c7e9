# Bug 217: warnings of the JVM corrupted a command's output

- **Found by** an independent model-written test of large invalidations.
- **How it showed.** Two JVMs with the same PID shared `/tmp`, as containers can. `tidemark classpath` then began with a warning, which invalidated its first entry.
- **Cause.** The JVM logs its warnings to standard output by default.
- **Fix.** The launcher sends them to standard error.
- **Cost.** JVM logging to standard output or error must be requested in `TIDEMARK_JAVA_OPTIONS`, because the launcher overrides `JAVA_TOOL_OPTIONS`.
- **Test.** `LauncherTest.jvmWarningsGoToStandardError`.
