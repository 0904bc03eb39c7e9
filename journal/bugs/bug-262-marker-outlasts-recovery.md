# Bug 262: a marker outlasted `member recover`

- **Found by** a model-written test of [expiring markers](bug-51-second-cluster.md#expiring-markers), on separate processes.
- **Symptom.** All three servers ran with `--set replication.marker_expiry=10m`, equal as the manual required. After the recovery of one, the other two started and acknowledged
  74 commits in 2 s. With `60s` they elected nobody.
- **Cause.** `recover` waits for the value in the survivor's file, but safety needs the longest value of the other members, which are down.

| Option | Verdict |
|---|---|
| Refuse the key in `--set` | Leaves unequal files. An operator would raise the value just when a server is down, and its file cannot be edited |
| Members refuse a peer with another value | The value could then change only in a full stop, and a server that is down compares nothing |
| Each member uses the lowest value that any other has announced | Standbys connect to each other only for elections, so it needs the value in the log, and in the marker |
| The default, 60 s, is the maximum | Chosen. A recovery with default settings outlasts every marker, whatever the other members' settings are |

- **Cost.** With one of three voters down, a second that needs over a minute to restart needs an empty server at the first one's address, or `trust-disk`.
  A lower value on the survivor still shortens the wait. Tests rely on that, and the manual says what it gives up.
- **Test.** `RefusedOverrideTest.noMarkerOutlastsARecoveryWithDefaultSettings`.
