# Bug 408: a restarting agent deleted the file of an uncommitted blob

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** A transaction had passed a file that was last modified a month ago to `consumeFile`. After an agent's restart its commit raised `FileNotFoundError`, and the file was gone.

**Cause.** The agent deletes temporary files after 7 days, by their modification time, which a rename keeps.

**Fix.** At first it used the time of the last status change, which a rename sets. Since [bug 580](bug-580-uncommitted-blobs-in-the-cache.md) the agent's directories hold no file of a worker.
