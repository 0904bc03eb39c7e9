# The identity of a cache directory

**Problem.** A running client refuses another database, an ancestor of its cluster, and a history without commits that it has seen. A
restarted one accepted all three in some case (bugs 707, 708 and 718). Rolling deployments restart clients often, and the new process gets
another slot while the old one still runs.

**Rule.** A starting client has the checks of a running one, from all slots of its directory.

| Question | Options | Choice |
|---|---|---|
| Where the identity is stored | One file for the directory, under a lock; or the slots' files, merged at the start | The slots' files. Each has one writer, and 0.4 has written them after restores. A directory may be shared with another user, who could not replace a common file |
| Which cluster is the directory's | The own slot's; or the newest file that no other has superseded | The newest, so the result does not depend on the slot |
| Which cluster a checkpoint's position is of | The slot's file; the TID's residue; or a field of the checkpoint | A field. The file changes before the old checkpoint is deleted, so a crash between the two would look like lost commits for good. The field ends the header, where 0.4 ignores it, so a downgrade keeps its cache |
| How another slot's position is checked | A `FindEpoch` after the welcome; a first handshake with that position; or a tagged field of `Hello` | The field. The first needs a new state before serving, and the second makes the server send changes twice in a restart storm. A server of 0.4 drops the field, and checks only the slot's own position |

The verdict does not say which of the two positions has diverged. A slot of another cluster than the directory's therefore presents none, and
loses its entries; after a recovery in place it might have kept them.

The first design checked only the own slot's checkpoint. It failed the rule for an older or new slot, which is the case of a rolling deployment.

**Cost.** A start reads two small files of each slot. Loads and commits are unchanged. `CacheDirectoryIdentityTest` runs five replacements of a
server against four states of a client.
