# Sites and replica lag

## Problem

Any voter could be the primary, so with voters in three sites most elections added a remote round trip to every commit, for good. Clients chose
by round trip, which cannot tell sites that are under 1 ms apart, and needs a second after each connection. Nothing showed a remote replica's lag, which is what the loss of the
voters' site costs.

## Where the label lives

| Option | Verdict |
|---|---|
| In the replicated membership | Every server knows the site of a dead member, but the log's format changes, and labeling an existing cluster needs a membership change |
| In each `[[members]]` table | Stale as soon as a member is added |
| Each server states its own, in `Identity` and its status | Chosen. Voters remember what they last heard, so `status` still has the site of a dead member |

## Which site gets the primary

| Option | Verdict |
|---|---|
| A configured preferred site | One more key, which must be equal on all servers and is wrong once the applications move |
| The site whose servers have the most connections | Needs no client label, but unlabeled clients spread evenly over near sites, and the primary would follow the number of servers |
| The site with the most labeled clients | Chosen. Without labels nothing moves |

The rule runs above the log, on statuses that voters fetch once a second, and uses the ordinary transfer. Putting it beside the rules for sick members would have
added sites to every reply of the peer protocol. The two could fight: a voter with a slow disk hands over, is degraded for 10 s, and would then get the role back.
So a voter that was seen degraded is excluded for 10 minutes. Standbys fetch statuses too, because the successor must have seen that.

## Lag

Log entries are no measure: barriers add entries on an idle cluster, and one entry holds many commits. The replicated state now counts commits. Older checkpoints have no count, and are at
different positions on each member, so all restart it at the entry that raises the format level to 3.

The difference of the last TIDs overstates the lag in time by any idle period: an hour, for the first commit after a quiet hour. The lag therefore counts from the later of the member's last TID
and the last check at which it had every commit. Reading the first missing TID from the change log would be exact, but costs a disk read for each check of a dead member.
