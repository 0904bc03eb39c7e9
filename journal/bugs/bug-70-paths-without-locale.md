# Bug 70: without a locale, commands wrote into another directory

- **Found by:** an independent model-written test of deployment environments.
- **Symptom:** In `données`, `init --directory cluster` wrote to `donn??es/cluster`.
- **Cause:** In the POSIX locale the JDK decodes the working directory as ASCII.
- **Fix:** `bin/tidemark` sets `LC_ALL=C.UTF-8` if the locale's character set is ASCII. Other locales stay, since their file names need not be UTF-8.
- **Cost:** One run of `locale` for each command.
- **Test:** `LauncherTest`.
