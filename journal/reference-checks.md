# Reference checks

## Problem

Servers stored reference lists but never read them. A commit could refer to a deleted or never created
object, and a link and a delete of its target could both commit, because they write different objects.
Garbage collection and undo need to know which references each commit added.

The check must not slow down commits that add none. Most written objects keep theirs: a tree node lists
about a hundred, and changes one.

## Who finds the new references

| Option | Verdict |
|---|---|
| Treat every listed reference as new | A hundred locks and index lookups for each node on the commit thread, and an object with an old dangling reference can never be written again |
| The primary compares with the stored version | Trusts nobody, but every write with references decompresses two envelopes and may wait for the disk |
| The client compares, and is believed | A stale cache hides a new reference, and a missing version makes an old dangling reference look new |
| **The client compares with a version that the vote names; the primary verifies before it refuses** | Chosen |

Only the last was built; the others were rejected by reasoning.

Omitting a reference is safe because the client omits only those of the cached version whose TID is
the write's condition, and the primary checks that TID under the lock. A blind write takes the cached
version's TID as its condition for this. Without a cached version the client declares the whole list.
Declaring too much is safe too: if a declared target is absent, the primary loads the stored versions
off the commit thread and repeats the comparison with the same code. What remains is one needless
conflict for a concurrent delete of an object that is still referenced.

## What counts as added

Comparing object by object refuses a node split that moves an old dangling reference. Comparing the
commit's union of targets accepts a copy of one. A target is therefore added if some object gains it and
the commit raises its count. A new map entry can still repeat a dangling reference of its own leaf,
because servers do not see entries.

## Locks and memory

A read check on the target would conflict with its updates. Each object instead has a second lock, on
its existence, which deletes take exclusively and added references share. Many commits share the lock of
a popular target, and the lock table scanned a whole queue for each, so exclusive claims now come first
and a shared claim never visits another.

Locking every target failed at the limit. On three servers, a commit with 4 million targets took 34 s, and
its client reconnected five times. A vote with more than 100,000 now takes one lock that all deletes
share: 4.1 s and no reconnection (one run each, on a busy machine).

The primary remembers the last added reference to each target in two generations of 131,072. A delete from
below that memory, or from before the term, scans the commit records instead. Refusing it outright
would be simpler, but a long transaction that deletes anything could then never commit under load.

## Measurements

One embedded server and 100 writers in one JVM on 32 cores; each commit rewrites 500 bytes. Four
alternating runs of 3 s, in thousands of commits a second:

| Object | Before | After |
|---|---|---|
| No references | 65.9, 61.8, 74.5, 81.0 | 67.4, 53.8, 65.1, 75.4 |
| 100 unchanged | 69.5, 68.5, 40.4, 80.4 | 70.6, 75.6, 64.7, 76.7 |
| 100, one replaced | 73.0, 73.0, 77.2, 80.4 | 67.9, 76.2, 69.6, 81.8 |

The medians differ by -6%, +6% and -3%, well inside the spread of the runs. The whole process used 10%
more CPU time (median 126 s against 114 s), which was not profiled.

## Planted bugs

The simulation's applications keep, move and add references, and its oracle has its own version of the
rule. Violations among seeds 0 to 999; a run of the command stops after about ten:

| Bug | Random references and deletes | With deletes from an aged snapshot |
|---|---|---|
| Targets are not locked | 6 | 10 in 157 seeds |
| Added references are not recorded | 5 | 11 in 26 |
| A deleted target counts as present | 11 in 121 seeds | 10 in 58 |
| The primary refuses without reading the stored versions | 11 in 103 seeds | 10 in 102 |
| A new term does not raise the floor | **0** | 10 in 84 |
| Eviction does not raise the floor | **0** | 10 in 233 |

The first workload missed both floor bugs: a delete that waited long enough nearly always lost to an
ordinary write of its object first. The second adds objects that only their deleter writes.
