# Backup and export

## Options

| Base | Outcome |
|---|---|
| A logical scan at one snapshot | Every object would get a new TID on restore, which breaks ZODB's modification times, and a long scan pins history for hours |
| The store copy that a new member uses | Chosen. It is already resumable, throttled and checksummed, keeps TIDs, and carries an hour of history, so a restore can reach back before the first backup |

Increments are read through the ordinary client (`changesSince`, then a load at each commit). When the
versions are gone, the same loop loads at the last TID and keeps the versions that each commit still
owns. No code on the server knows about backups, apart from one command that checks history identity.

An export is logical, since it is for other programs. Resuming at the old snapshot would fail
exactly when it matters, after an export longer than the retention. It resumes at a new snapshot and
patches its parts from the change log.

## A bug that the test found

A restored cluster starts with objects that no log entry holds. We foresaw that a wiped member would
replay the new log onto an empty state, and put the restored checkpoint at index 1 to force a store
copy. But a new log also starts at index 1, so the wiped member replayed, served, and silently lacked
every restored object; `tidemark verify` reported it. The checkpoint is now well above that index,
and each epoch entry names the restored TID, so that a server with another initial state stops.

A restored cluster also has a new `replication.cluster_id`. With the database ID alone, a restored
server started beside two old ones would have joined their log.
