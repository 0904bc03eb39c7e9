# Bug 127: one missing locale category redirected relative paths

- **Found by** an independent model-written test of the operator's tools.
- **Symptom.** With a valid `LANG` and an `LC_TIME` that is not installed, `init` in `données` wrote to `donn??es`.
- **Cause.** The fix of [bug 70](bug-70-paths-without-locale.md) asked only for the character set. The JDK sets all categories at once, and gets none if one fails.
- **Fix.** If `locale` reports an error, the launcher uses the character set's locale for every category.
- **Cost.** A second run of `locale` for each command.
- **Test.** `LauncherTest`.
