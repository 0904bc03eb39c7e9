# What a backup's success proves

**Problem.** In four ways a run exited with 0, and its retention deleted the last good copy (bugs 820, 821, 827 and 881). Each deletion rested on
weaker evidence than a restore needs: a file's size, the checksum of a damaged source, or nothing.

**Rules.**

1. A manifest lists only files that were read back, and only bases that the increments have passed.
2. Whoever deletes a base has just read its successor.
3. No step whose time grows with the backup runs on the increments' thread.
4. A restore checks the store that it has built, and tries every base that covers the target.

| Where to read back | For | Against |
|---|---|---|
| The whole backup, at the end of a run | No new code | Misses `--follow`. A damaged base is listed by then, and fails every later run. An extended increment replaces its predecessor unchecked |
| Each new base, before it is listed | Covers `--follow` | Leaves out increments and pages |
| Each file, in `Repository.writeFile` (chosen) | One place. A failure leaves the backup as it was. It overlaps the other files' transfers | One more read of every byte, which S3 charges for |

A read of a file that was just written would come from the page cache, so a directory's files are evicted first. That also keeps a backup from
displacing a server's cache on the same machine.

The retention reads only the successor and the increments that it needs for its first TID. Later increments are needed whichever base a restore
takes, so the deletion does not depend on them. In a run without `--follow`, everything was just read, and nothing is read again.

**A restore of a damaged base.** Refusing it would make a backup of release 0.4 with one damaged object useless. So the restore prefers any
intact base, and otherwise completes and exits with 4.

**Wrong guesses.** The first generic test damaged the first, second and each later write of repeated runs. It never ended, because each run adds
segments faster than its index advanced; it now damages each kind of file. The generic test of the store found a case that no report had: the
verifier itself overlooked a missing middle of a superseded chain.

**Cost.** [cost-of-fixes-0.5.md](cost-of-fixes-0.5.md) has the rates of a backup and a restore.
