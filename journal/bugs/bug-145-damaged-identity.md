# Bug 145: a damaged `identity.toml` blocked `member recover`

- **Found by** a model's reading of the recovery code, and reproduced with the commands.
- **Symptom.** With that file zeroed, a standalone server and `member recover` both reported "invalid TOML", although all data was intact.
- **Cause.** That file alone decided whose data a directory holds.
- **Fix.** If it is missing, unreadable or contradicts the configuration, but the checkpoint has the configured cluster and the log the
  configured database and member, the directory counts as retired: the file may have said so. `member recover` accepts retired
  directories. A readable later `format_version` is still refused.
- **Cost.** None.
- **Tests.** `InterruptedRecoveryTest.recoveryReplacesADamagedIdentityFile` and `recoveryReplacesAMissingIdentityFile` fail without the fix;
  `recoveryRefusesAnotherClusterAndANewerFormat` covers the refusals that stay.
