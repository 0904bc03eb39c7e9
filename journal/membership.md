# Cluster kinds and membership changes

## Problem

The rejoin rule lets unverified servers elect a leader if **every** voter agrees. "Every voter" comes from the
candidate's log, and an old disk has an old membership. Four runs on real processes showed what follows:

| Steps | Result |
|---|---|
| Shrink to two voters, grow again, roll one disk back | The two old voters elected a leader without a saved commit |
| Promote two servers while one of three voters is down, then wipe two of the five disks | The three first voters did the same |
| Roll back a sole voter that has a read replica | It reused its term, and the replica served a mix of two histories |
| Start a clone of a member at another address | It was elected, and nobody served |

Guards in four modules (a listening period, a file beside the configuration, a field of the marker, bits in epoch IDs)
looked for evidence that a sole voter's cluster had grown. They covered one voter only, and only where evidence survived.

## Options

| Option | Verdict |
|---|---|
| Extend the guards to two voters | More evidence, the same gap: a whole machine rolled back has none |
| Joint consensus | Orders changes, but an old disk still has an old membership |
| Never have a membership that one old disk, or two, can decide | Chosen: standalone or at least three voters, for life |

Growing a standalone server online is lost. `member convert` replaces it, offline.

## The rules, and what the model says

`models/membership.pml` keeps votes and acknowledgments counted after their sender has lost its disk, so a leader also
completes a change on outdated acknowledgments. Two disk losses and one election after the first leader's:

| Search | States | Result |
|---|---|---|
| Replace one of three voters; both leaders replicate | 17,155,621 | Safe |
| The same with two elections, the last of which replicates nothing, and one loss | 18,230,025 | Safe |
| Two replacements; only the first leader replicates | 5,439,904 | Safe |
| Grow to five; only the first leader replicates | 1,545,887 | Safe |
| Without the rejoin rule | 80,720 | Violation |
| Through two voters, one loss | 22,185 | Violation |
| Grow to five, complete at the commit | 725,064 | Violation |
| Two replacements, removed servers keep running | 2,157,380 | Violation |
| Grow to five, without checking the voters that stay | 3,905,185 | Safe |

The last row was a wrong guess. Refusing a change while a voter is down is no safety rule by itself, because the promise
already excludes an incomplete change. It stays, since it keeps that state to milliseconds instead of an outage's length.
It applies to removals too: one rule is simpler than two, and `remove` takes several IDs for two dead voters of five.

At first the leader judged a voter by its open connection, and a test promoted a server just after another had stopped.
Now each voter must answer a message that was sent after the request.

Growth to five with both leaders replicating did not finish in 400 s, and depth-first search did not reach the last two
violations in that time either; the bound `LEADERS` fixed both. A variant that accepts votes from processes newer than
the candidacy was safe with one election, so `rejoin.pml` remains the check for that rule.

## Logs of release 0.1

Such a log may begin with one voter, and a wiped member replays it. The plan was an upgrade entry below which members
copy the store. It would make a member that lags by one entry at the upgrade copy everything, and needs a field in every
segment header. Instead, a replicated server stands for no election while its membership has fewer than three voters. That is
one condition, and also covers a directory whose uncommitted third voter is truncated after the upgrade.

## Peers

A peer must be in the committed membership at its address, or know a later membership. Without the exception, a wiped
server could never follow a leader that joined after the log's first membership. A removed server knows no later one.
It learns of its removal from the hello that refuses it, and retires its directory: in the model, removed servers that keep
running elect each other.

The stated address stops a clone whose configuration was edited, but not one that kept it. Comparing the socket's source address
fails behind NAT and proxies. So a voter dials the candidate's address and compares process IDs. Doing that for every
connection would make a follower depend on reaching the leader's port, so only vote requests wait for it.

## Forced recovery

It used to rewrite the survivor's log in place, discarded the records after any damage, and kept the cluster's identity.
Now it replays the log into a copy of the store and starts a new cluster, as a restore does. Hard links would save the copy,
but need the source store to be opened, which changes it. A store that is ahead of a damaged log keeps its commits.
The cost is the history: the new cluster has no earlier versions and no list of commits.
