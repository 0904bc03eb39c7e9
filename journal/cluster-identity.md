# Cluster identity

## Problem

The previous release identified a server by its database ID alone, which a restore keeps, and took one server's
verdict on a cache as final. Four failures followed:

- A restore drill at a stale listed address attracted the clients of a healthy cluster, through
  rebalancing. They read old data and committed to the copy.
- Another database at such an address stopped running clients for good, and new clients committed to it.
- A client that had seen a commit after the `restore` command ran was told that saved commits were lost,
  because the verdict compared its watermark with the time of that command.
- A restore issued OIDs and TIDs again, and a feed resumed from an abandoned TID without an error.

## Decision

Every cluster has an ID and a list of ancestors, in the checkpoint and in each welcome. The client decides
by identity which servers it may use; the server's verdict concerns only the cache. The `RESTORED` verdict,
`FounderCheck` and the bits that `EpochOrigin` put into epoch IDs are gone.

The first cluster's ID is the database ID, and a later one's is the ID of its first epoch. A version 1
checkpoint holds both, so all members derive the same identity without a log entry. The cache's format did
not change: its epoch ID already tells the clusters apart.

## Choosing among addresses

| Option | Outcome |
|---|---|
| The first welcome binds | One stale address in four misleads a quarter of the new clients. |
| Count welcomes, one address after another | A welcome needs a quorum, so a cluster in an election looks absent. Each paused server also adds its timeout. |
| Always require a majority | Refuses a list with two replaced members and one current, which used to work. |
| Ask all addresses at once, without a quorum (chosen) | One more round trip for a new client with several addresses. A running client asks only after it has met a successor. |

A client without a cache cannot tell `[down, down, other database]` from `[replaced, replaced, own]`. It
accepts the only cluster that answers, unless it has evidence against it: a standalone server, a cluster
with an ancestor, or a cache of another database. [Bug 11](bugs/bug-11-reused-address.md) narrowed this rule.

An empty member assumes the first cluster's identity until it has copied a state. If it reported that, the
empty members of a restored cluster would outvote the one with data, in the name of the ancestor. It
therefore reports none.

## Abandoned TIDs

The first idea was a range: refuse everything between the end of the data and the new cluster's first
primary. That covers a late switch, but not an old cluster that still commits after the new one has started,
because both then take their TIDs from the same clock.

| Option | Outcome |
|---|---|
| Put the epoch into the TID that users store | Changes the public API and ZODB's 8-byte TIDs. |
| Give each cluster a residue class of TIDs | Exact, but 8 classes cap a cluster at 125,000 commits a second, and existing clusters use every class. [Bug 54](bugs/bug-54-restored-oids-and-tids.md) added it. |
| Start far ahead of the clock | Any fixed lead is overtaken, and TIDs stop resembling times. |
| Accept only TIDs in the change log (chosen) | Misses a TID only if both clusters ran at once and committed within a microsecond of each other. |

Only clusters with an ancestor check. The client remembers recent TIDs from its invalidation stream, so
`beginAtLeast` of a recent commit needs no round trip. `tid - 1` is accepted too, because it is the usual
way to read the state before a commit.

## Lagging servers

A standby that lags keeps sending invalidations and expired pongs, and both counted as progress. Having
the server disconnect its clients would impose the default lease on all of them, so each client judges by
its own: without a valid lease for 2.5 s it tries another server. A client with one address, or one that
is still catching up, stays. The cost is that a client on a slow link of its own also moves, to no avail;
its timeout grows until it holds a lease again.

## Margins

A linear OID margin fails at one end or the other. At 200,000 OIDs a second, a backup of 64 days exhausts
the 2^40 OIDs; at a rate that lasts for years, two restores a few seconds apart overlap. The margin is
therefore `limit * age / (age + 30 days)`, with half of the unissued OIDs as the limit, on top of 2^30 for
bursts such as an import. These rates are calculated, not measured. Two restores of one backup overlap if the
first issues more OIDs than the margin grew between the two commands.

## Following a recovery

Three voters in one site were lost, and `member recover` made a cluster at two read replicas in another. Clients listed all five, so it never had a majority, and neither
running nor new clients used it. The majority is there for restore drills, but a recovery retires the old cluster and cannot be a drill. An `Identity` therefore lists the retired servers.
A client of a retired cluster follows at any one address. For a new client, a retired server's address counts for the successor, as a silent member's does.

The list is `replication.superseded_servers`, which already decides what is retired; a flag in each ancestor would have changed the checkpoint and the backup. A server reports it only if its own
parent is in it, because a test copy of a recovered cluster inherits the setting.
