# Backups that restore, and imports that are never half served

## Problems

Each of these ended with exit code 0 or a served database:

| Fault | Cause |
|---|---|
| `backup` succeeded on top of a deleted increment | A run read only the manifest |
| One changed digit in `manifest.json` dropped the last commit | The manifest had no checksum |
| `cluster start` made an empty database beside an interrupted restore | It ignored the staging directory |
| After `restore --to`, the root could not be created | The rewind undid a creation with a delete, which is permanent |
| A rewind or export of two objects did not end in 45 s | Both visited every issued OID |
| `changes > /dev/full` succeeded | picocli's writer wraps `System.out` twice, so even `checkError` stayed false |
| Export failed in the locale ar-EG | `%d` in a file name |

## Verifying a backup

Checking only sizes is cheap, but misses a changed bit, and exit code 0 is the only thing that a nightly
job reports. So each run reads the whole backup, four files at a time. Its cost therefore grows with the
backup, which is one more reason to start a new directory from time to time. `--follow` cannot do that
every second: it reads everything at its start and compares sizes afterwards. At 1.5 TB no run can afford it, so
[runs now read a sample](backup-storage.md#later-runs), and `--verify` reads everything.

Repairing a backup from the servers was rejected. It works only while they still hold the increment's
history, and a disk that lost one file is no place for the next ones.

The manifest's checksum is inside it, because a second file cannot be replaced atomically with the
first. It covers compact JSON, so a copy with other line ends stays valid. Version 1 has none; for it, the
increments must at least lead to the last TID without a gap.

## Rewind

| Option | Result |
|---|---|
| Write the old versions as new commits (before) | New TIDs, and tombstones for objects that did not exist yet |
| Build a second store in TID order | Exact, but sorts and rewrites every object |
| Put the old version back into the index, or clear the entry (chosen) | Exact, with the original TIDs; writes only what changed |

The store's last TID stays as it was, because segments are ordered by the TID at which they were created.
The restored horizon is above it, so nothing reads the history that the rewind leaves unreachable.

## Listing OIDs

Recorded gaps describe a restore's margin, but not `claimOids`, abandoned OID blocks or an imported
database's own gaps. The index knows them all: it has a page only where an object was written. So the
store lists its OIDs, and export, import, `verify`, the rewind and typed scans use that list. The worst
case is one object per page, which costs a scan of 131,072 slots each. `verify` lists on every server,
since one server's list could not show an object that only another has.

## Unfinished imports

| Option | Why not |
|---|---|
| Write the root last | Loads by OID and scans see the rest, and an application creates a root of its own |
| A marker in the root | An export without a root would leave it deleted, permanently |
| A flag in the replicated state | Needs a log command, a checkpoint field and a place in backups |
| A marker object at the highest OID (chosen) | Replicated, backed up and rewound like any object |

A vote belongs to the import if it names the marker, so no session state is lost in a reconnection. Snapshots
from before the marker's deletion are refused as too old: a client whose watermark lags would otherwise read a
partial state after the import has ended.

The marker takes a database out of service, so an import into the wrong cluster must not get that far. It
therefore refuses any database with other objects, where it used to refuse only colliding OIDs.

A reference without a target does not fail an import. A source can hold one legally, because a referenced
object can be deleted, and refusing would make that database impossible to move.

## Locales

Error Prone's `DefaultLocale` check found 76 calls. Most needed only `%s` for `%d`, which prints the same
digits everywhere and keeps `formatted`; eleven take `Locale.ROOT`.
