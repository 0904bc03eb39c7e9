# Recovery in place

## Problem

With three voters in one site and read replicas in another, the loss of the first site needed `member recover --directory`. That
copies one survivor's store for each new server on one machine: 4.2 s for 435 MiB, and 9 s with the start. At that rate, 1.5 TB takes about
4 hours and 4.5 TB of space, before any transfer. The new cluster also began without epochs or a change log, so all 400 clients
would return with empty caches to servers with cold page caches. And the operator had to compare the survivors and pick one.

## Decision

Each survivor rewrites only its log, under a new cluster ID and with the survivors as voters (`LogFork`). Commands keep their term and index. Old
memberships and rejoins become empty barriers. All start unverified, so the first election needs every voter and picks the longest log, and
ordinary replication brings the others level. The first primary applies what is left, and then logs `StartCluster`, which changes the identity, skips the
margins and appends an epoch. The store, the change log and the earlier epochs stay, so the existing check of a cache's position keeps a cache at or below the
fork and refuses one above it. Elections and replication did not change.

| Option | Verdict |
|---|---|
| Replay each survivor's log offline, and give all the same successor state | They differ by some entries, so one must ship them to the others: a second replication protocol, or a file that the operator carries |
| An online command that freezes the survivors and coordinates them | One command instead of three, but each server needs a durable frozen state that survives restarts, and the same shipping of entries |
| Force a membership entry into one chosen log, as etcd's `--force-new-cluster` does | The operator must pick the longest log, and a wrong pick loses commits that survived |
| Keep the segments, and override their memberships when they are read | No copy, but every reader of entries and commit points must know the override |
| Copy the end of each log, and let Raft choose | Chosen. At most 32 segments before the checkpoint are copied, because the retained log may hold hours |

Only the last was built.

## Details that the design needs

- **One ID without a message.** It is a hash of the parent's ID and the new members. Different lists give different clusters, neither of which can elect.
  The parent's ID comes from the checkpoint, not the configuration, so that a run with a mistyped list can be repeated. Epoch IDs stay random: two recoveries of
  the same disk images share a cluster ID, but no cache.
- **Telling a pending fork.** The log's ID differs from the state's. But so it does for good in a cluster that 0.1 restored. `superseded_servers` would tell them apart, but operators
  may delete that key. The UUID's version does: only forks have name-based IDs.
- **Skipped terms.** The parent may still run behind a partition, and a survivor's old disk may be recovered later. Entries of equal term and index must not differ.
- **Nobody is retired before the fork commits.** Otherwise one recovered replica, started after the site turned out to be alive, would stop the healthy cluster.
- **The command's commit point** is the directory's retirement, after the new log and configuration are staged. The first plan committed by a rename, which left a
  moment at which the old server could start beside a staged fork.
- **A client still ends its generation** when it keeps its cache. Allocations have no TID, so its OID block may be lost although its watermark is below the fork.

## Found on the way

- A backup could have continued across the fork, since its position stays in the history. Its base has the parent's identity and no record of the skipped OIDs,
  so a restore could have taken the TID residue of the running cluster. Increments from before the fork are refused.
- A returning voter asked only the members in its configuration for a successor, and replicas are usually added later. It now also asks those in its log, before its client port opens.
- `member add` refused the original cluster directory, and a recovery in place makes no other. It now takes the ID and the retired servers from the running cluster.
- The simulation's first failure (1 of 27 recoveries) was its own: it emptied a lost server, did not count that as a lost disk, and then destroyed two more of five.
  Two more of 2,400 runs destroyed the longest log before the first election. Every survivor now counts as a lost disk until it is current. After that, 900 runs with 98 recoveries passed.

## Limits

A deposed primary's uncommitted entries can make its log win against a survivor that has applied a committed entry at the same index, if none of them received the later term.
That survivor stops, as a diverged member does. The simulation skips this case.

The opposite case has no remedy. In a run of an independent model-written checker, the primary of five voters was cut off with one follower, and the other three fenced its last entries and reported them as
not saved. Those three were then lost, and the recovery of the two kept the entries. Their disks equal those of a run in which a third voter had acknowledged them, so dropping them could lose saved commits.

A cache above the fork is discarded whole. If its epoch is the one that contains the fork, clamping it to the fork would be enough, which would save the caches of the
lost site's clients too. That was not built: those clients are usually lost with their site.

## Figures

Three replicas with TLS, on four busy cores and with `marker_expiry` at 5 s: the three commands took 7.9 s at once, and `status` was healthy 8 s after the start. The store was empty.
Three voters with 263 MiB each, all of it still in their logs, and `marker_expiry` at 1 s: 6.7 s for the three commands, and 5.8 s from the start until all served.
