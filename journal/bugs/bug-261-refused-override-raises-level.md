# Bug 261: a refused override made a directory unusable for 0.3

- **Found by** a model-written test of the upgrade, on separate processes.
- **Symptom.** `member recover` of 0.4 without `--accept-data-loss` printed "Nothing was changed", and had raised `format_version` to 3, which 0.3 refuses.
- **Cause.** Every offline command marked the directory before it checked its options.
- **Fix.** Only the command that writes the directory's log marks it, just before that write. That is `trust-disk`. `recover` and `convert` only read the source until they
  retire it, and every release refuses a retired directory.
- **Also.** `trust-disk` reported success for a standalone server, which is always verified. A copy was still refused, and the command deleted the marker, which is the only evidence
  of a rollback in place. It now names `member recover` instead.
- **Tests.** `RefusedOverrideTest`: `onlyAnAcceptedOverrideRaisesTheFormatLevel` and `diskOfAStandaloneServerCannotBeTrusted`.
