# Bugs 239 and 234: a path's text did not say what it named

**Symptoms.** `backup --output s3://bucket/backup` reported success, and wrote a local directory `s3:`. `restore --force --input LINK/..` moved the backup aside, intact.

**Cause.** `Path.of` accepts a URL as a relative path. `normalize` removes `..` as text, whereas the kernel first follows the link.

**Fix.** One converter reads every path option. It refuses `SCHEME:/`, as do the path settings of a configuration. A name with any other colon, such as a time, stays
legal. It also resolves each link that `..` follows, so the several places that normalize a path agree with the kernel, for `--directory` too.
Resolving all links was rejected: an interrupted restore finds its moved input through them ([bug 183](bug-183-forced-restore-moves-own-inputs.md)).

**Tests.** `CommandLineTest.everyPathOptionRefusesAUrl` walks all commands. `RestoreTest.linkedBackupInTheTargetIsNotMovedAside`.
