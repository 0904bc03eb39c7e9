# ZODB under forks, signals and restarts

## Problem

The first storage was right in the steady state, and wrong in the ways that Zope and Pyramid are
deployed. After `fork`, a child consumed its parent's invalidations. An exception from a signal
handler lost invalidations, or left the commit lock held. An agent's restart ended every open
transaction, which `exportFile` turned into a short, well-formed file. Most of this had one cause:
the position in the history lived in the agent's session, so it died with a socket and was shared
with one.

## The worker owns its position

`BEGIN` now takes the previous snapshot and returns the next, and each load names its snapshot. A
session only caches a pin. Every request but `FINISH` is then idempotent, and one retry loop covers a
restart, a fork and an interrupted reply.

| Option | Why not |
|---|---|
| Keep the session's state, and add a request to resume it | An exception between a reply and its bookkeeping still leaves the session ahead of Python |
| Drop all objects after any exception | Needs a handler around each entry point, and the handler can be interrupted too |

The token holds the cluster ID, because a TID means something else after a restore. It also holds
the agent's start and cache generation, which decide whether the list of changes is complete. After a
restart each connection drops its objects once. Reading the missed changes from the servers would
avoid that, and was not built.

## No locks

`with lock:` is not safe against an exception at any line: the exit has a line event of its own,
before `__exit__` runs. A lock that another thread holds at a fork is never released either. The
storage needs none. The server orders commits, so pending commits are a dictionary by transaction,
and a connection belongs to whoever popped it from a list. Forks are found by process ID, because
uWSGI runs Python's fork hooks only on request; the hook only closes descriptors early.

ZODB applies invalidations after `poll_invalidations` returns, and confirms nothing. But its C cache
empties the list that it has processed, so the storage keeps that list, and whatever is still in it at
the next boundary is returned again. "Drop everything" has no such sign, and is repeated until a
load follows. One gap remains: an exception in the two lines of ZODB after that answer, followed by
a load without any `abort` or `begin`. Closing it needs the set of all OIDs that a connection ever
loaded, which grows without bound.

An interrupted `tpc_abort` makes ZODB skip the invalidation of objects that went through a savepoint.
The storage therefore reports every stored OID at the next boundary unless its commit was saved.

The test that raises at every line found a case that reasoning had missed, and only on a loaded
machine. After an exception between `FINISH` and its reply, the commit took effect after the next
snapshot, so an application that looked for its write concluded wrongly that it was lost. The abort
now resolves the commit, which waits for it or fences it.

## Errors that ZODB cannot take

- `poll_invalidations` never raises. An error there made a saved commit raise, and left an explicit
  manager inside a transaction. Dropping every object keeps P5: the first access raises instead.
- `exportFile` has a bare `except` around `load`. Waiting for the agent covers a restart, but not a
  longer outage. Raising at the next boundary would break every ordinary abort, and patching ZODB
  would affect other storages. A failed load that `exportFile` called returns a record whose `len`
  raises, which happens outside that handler.
- `tryToResolveConflict` also has one, so both revisions are loaded before it is called.
- A lost vote in `tpc_finish` is merged again, not only repeated: with a busy `Length`, another
  worker always commits first after a restart. ZODB has been told the merged OIDs by then, so the
  later ones become invalidations, and cannot be stored until the next boundary.

## Wrappers

Wrappers copy the storage's interfaces and forward `new_instance`, whose result is unwrapped. Cloning
the wrapper for each instance fails for `HexStorage`, whose `load` reads the current revision instead
of the snapshot. Refusing wrappers would exclude compression and encryption. So an instance applies
the `transform_record_data` that the wrapper registers anyway.

## Imported serials

`_p_mtime` is computed from the serial, and servers assign TIDs. An imported record therefore carries
its serial in a header. A write that names such a serial needs the real TID. Only one serial in 72 is
also that of a TID, so the others are looked up before the vote, and the rest are found through a
conflict whose current revision has the serial that was read. Changing those by one unit would have
removed the second path, but can change `_p_mtime` in its last digit.

## Dangling references

The server refuses a reference that is new in its object. Records of the first release have no
reference list, and a bucket's split moves references to a new object, so old damage would have made
a BTree unwritable. After a refusal the storage compares the written objects' old pickles, and votes
again with the check off if no absent target is new to the commit as a whole.

## Cost

One connection on a 32-core virtual machine, alternating with release 0.1, three runs each. The
commit changes five objects of 1 KB. Its figure includes every other change to the commit path.

| Version | Load from the cache, µs | Transaction boundary, µs | Commit, ms |
|---|---|---|---|
| Release 0.1 | 54, 42, 40 | 85, 61, 71 | 4.4, 2.2, 3.1 |
| With Python's socket timeout | 61, 57, 61 | 66, 73, 87 | 5.3, 2.8, 5.4 |
| Release 0.1, second series | 38, 41, 41 | 61, 61, 69 | 2.0, 2.5, 2.1 |
| With the kernel's timeout | 44, 50, 43 | 71, 82, 81 | 2.3, 2.5, 2.7 |

Python's timeout was chosen first because it is the same for every kind of socket, on the guess that
its two `poll` calls cost 2 µs. Real sockets now use the kernel's. That change also removed one
`getpid` and some calls from each request; the three were not measured separately.
