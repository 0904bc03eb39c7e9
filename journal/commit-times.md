# Commit times and wrong clocks

A TID was `max(previous + 1, the primary's wall clock)`, and the only record of a commit's time. Two failures showed that
one number cannot do both jobs:

- A clock that was a year ahead for two seconds moved every TID of the next year, and `restore --to TIME` refused them all.
- After a step back, TIDs rose by 1 and so looked old. A restore to a time then included later commits, with exit code 0.

## Options

| Option | Verdict |
|---|---|
| The backup notes when it sees each TID (the first design, `clock-readings`) | Dates only what a run happens to see, and needed a new guard for each kind of step. Kept as a reader that can only refuse, for version 1 backups |
| Record the primary's wall clock beside the TID | Later commits are dated correctly, but TIDs still jump, and commits during the fault are misdated |
| Limit how fast TIDs may advance | Cannot tell a wrong clock from a week of downtime, and ZODB shows TIDs as modification times |
| The median of the voters' clocks | Undefined with one voter down, and for the first commits after a failover |
| A monotonic clock that only a majority can step, which standbys carry through a failover | Chosen: `ClusterClock`. With one voter down, the running clock is the third witness |

The readings travel in the barriers that every server already sends, so there is no new round. The commit path reads
two clocks per log entry and adds 10 bytes to each commit.

## What the design had to handle

- **Delayed readings look like slow clocks.** A paused primary receives two old readings that agree with each other,
  which is a majority. Each reading therefore carries the sender's estimate of the cluster's time, which shows its
  transit time. The first readings after a start cannot be checked, so they set the clock but confirm no commit.
- **A suspended machine looks like a step forward.** With no second wall clock the two cannot be told apart, so the
  commit records both times. A restore discards a time that lies in the future, and refuses if the two fall on different
  sides of its target. A standalone server accepts a step after 10 minutes; never accepting one would leave a resumed
  virtual machine undecidable until its next restart.
- **After a start of the whole cluster nobody knows the time.** Waiting would let a clock stop commits. They get the
  next TID and no time instead, normally for the few milliseconds until the first barrier.

A standalone server that starts with a wrong clock still takes it. A restore notices that if the times then run
backward or lie in the future, or if [a client disputes them](bugs/bug-57-slow-standalone-clock.md).

## Numbers as `--to`

A minimum number of digits would catch Unix seconds but not microseconds, which look exactly like TIDs and mean
something else once TIDs are ahead, as they are after a restore. A number must therefore be within 1,000 of a commit's TID,
or select the same state when read as a time.

## The commit record

Tagged fields, kept encoded from the vote to the disk, so that apply copies bytes and a new field needs no format change.
The change log marks a record with a leading zero byte, which no entry of format 1 can start with, so old blocks are
valid as they are. A large commit stages its record after its writes, and only its time travels in the last entry.

## History of 25 hours

One hour could not cover the time between nightly backups. Under disk pressure the horizon used to jump to 10 s, which
would now discard a day to gain a few percent. It drops 0.5% a second instead, and stops when the pressure ends. The
timeline's samples are up to a sixteenth of their age apart, so the horizon moves in steps of that size.

- Computing each step from the horizon's age alone never advances, since 0.5% is less than one sample. The policy keeps the
  shortened retention as state, and pauses it while a pin holds the horizon.
- After a restart the store knew only the total size of its history, and counted all of it until the horizon passed the
  restart. Pressure would then have removed everything older. It now assumes an even write rate over that period.
