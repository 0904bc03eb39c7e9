# Bug 143: an interrupted `member convert` left two clusters that could start

- **Found by** a model's reading of the conversion code, and reproduced with the commands.
- **Symptom.** The conversion failed to write the source's `identity.toml`. The old server then acknowledged a commit, and the new
  cluster started without it.
- **Cause.** `SuccessorCluster`, which `member recover --directory` shares, installed the new servers before it retired the source.
- **Fix.** It retires the source first, with a reason that names the target and says that the command was interrupted. Only a
  conversion into that target accepts such a source. The final reason replaces it after the installation.
- **Cost.** One more write. After an interruption in between, neither cluster may start until the command is repeated.
- **Tests.** `InterruptedRecoveryTest.conversionInstallsNoServerBeforeItsSourceIsRetired` and
  `interruptedConversionCanBeRepeatedOnlyIntoItsTarget` fail without the fix.
