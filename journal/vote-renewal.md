# Vote renewal

## Problem

A two-phase commit lost its locks 2 s after the vote, and with any reconnection or failover. By then a
transaction manager may have committed another resource, so a failed finish leaves the two inconsistent.

## Options

| Option | Verdict |
|---|---|
| A longer timeout | A dead client blocks writers for all of it |
| Renew with the lease's pings | Pings end at the attached server, which would have to track and forward each client's votes |
| Log the votes | A second disk write for each commit, and locks that outlive their clients. [Later chosen](logged-votes.md) for ZODB transactions with several resources |
| **A renewal message four times per timeout, for at most 60 s** | Chosen. A dead or paused client still costs one timeout; the limit bounds a live process that has forgotten its transaction |

A vote was tied to its connection only in the client. The primary knows it by its commit ID, so
renewals and the finish use whichever connection serves.

## The commit ID

The first plan repeated a lost vote under a new ID, as `commit()` does. That is wrong: a caller that
records the ID after `vote()` and dies in `finish()` would resolve the old ID, and hear "not saved" of a
saved commit. A lost vote is therefore repeated under its own ID, which is safe while no finish has been
accepted.

An interrupted finish must be fenced before anything else is sent, which ends that ID. `finish()` then
fails as before. `finishWithRetry()` continues under a new one, for callers that observe every ID.
