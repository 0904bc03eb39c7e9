# Correcting old values in a subscription's target

## Problem

A handler call writes the values of its snapshot. If another owner or a scan has written newer ones meanwhile, those objects must be
delivered again. In 0.4 the process that made the call did that by rewinding the position. Four bugs showed that this is not enough:

| Bug | Gap |
|---|---|
| [709](bugs/bug-709-reset-after-close-kept-old-value.md) | The process had already closed when the reset came |
| [887](bugs/bug-887-close-during-partition-kept-old-value.md) | It gave up the rewind at a close |
| [947](bugs/bug-947-former-owner-expired-subscription.md) | It rewound without a call to correct, and to an expired position |
| [942](bugs/bug-942-idle-subscription-expired.md) | Only a live owner kept an idle position from expiring |

## Decision

1. A renewal of the ownership *confirms* the handler calls that ended before it. A delivery that ends after it lost the ownership, or after
   a reset, adds the OIDs of its unconfirmed calls to the record's `repeatOids`. The next delivery starts with their current values.
   No subscriber rewinds the position.
2. That write is retried while the client is open. `close` throws if it returns without it.
3. A reset reads the record at the scan's snapshot. If it had an owner, the reset stops at the later of the stored position and that
   owner's start, unless that has expired or diverged. It drops only the `repeatOids` that were listed before the scan.
4. A standby takes over at any missed write, the idle one included. The TIDs of the commits after the position tell its age.

## Options

| Option | Why not |
|---|---|
| Rewind only to the snapshot of the unconfirmed call | A process that pauses just after a call still stores an expired position a day later |
| The former owner calls its handler again by itself | It would call the handler after `close`, and can overwrite newer values again |
| A reset never passes the stored position | It could no longer skip a backlog, or a change on which the handler fails |
| Store each call's snapshot before the call | One more commit before every batch |

## Model check

`models/check-subscription.sh` was run before the code was changed. Each of its six mutations violates an invariant; three of them are bugs 709,
887 and 947. The model has one object and no clock, so rule 4 is checked only by tests.

| Subscribers | Commits | Acquisitions | Resets | Result |
|---|---|---|---|---|
| 2 | 2 | 3 | 1 | Safe in 1,805,677 states |
| 2 | 3 | 3 | 1 | Safe in 28,856,878 states |
| 2 | 2 | 3 | 2 | Safe in 6,216,591 states |
| 3 | 2 | 3 | 1 | Safe in 23,268,041 states |
| 2 | 3 | 4 | 1 | Stopped after 100 s on a busy machine |

## Cost

- The record has two more fields. A subscriber of 0.4 keeps them as unknown fields, but does not deliver `repeatOids`; the next one of 0.5
  does. A reset by 0.4 lacks rule 3, and an owner of 0.5 no longer makes up for that.
  Processes of 0.4 and 0.5 subscribed and reset in turn, twice each, and missed no change. They were not run at the same time.
- A delivery keeps 8 bytes for each unconfirmed change, and waits for the next renewal at 262,144. That bounds it to about as many
  changes a second. No commit was added to normal delivery. Not timed.
- A reset beside an owner may deliver changes that the scan already had.

## Remains

- A replaced owner that dies, or closes its client, after its handler has written. Only a target that compares versions can exclude that.
- By reading: a handler that hangs for longer than `changes.exact_retention`, and returns during the scan for the reset that this requires.
