# Undo

**Problem.** After a bad batch job, the only remedy was to restore a backup, which also discards every other commit since.

**Rule (U1).** An undo is one ordinary commit. It is refused if another commit has since written its objects or keys, or has added a reference to an object that it would
delete. Restored references count as added, and only an undo may write a deleted OID. A model of references and deletes showed that both reference checks are needed: without
either, the root reaches an absent object within 1,340 states.

## Who decides

| Option | Result |
|---|---|
| The primary validates the vote as if its snapshot were the undone commit | Several commits with others between them have no one snapshot. The vote would hold its locks while hours of log are read. Below the memory of keys it compares leaves, and would refuse nearly every undo of a busy map |
| Compare values: undo a key that still has the undone value | No log needed, but it removes a value that a later writer put there on purpose, and cannot see references |
| **The client plans from the change log up to its snapshot, and the ordinary vote covers the rest** | No lock during the plan. The server gains one condition: a vote that names undone commits may write deleted objects |

`UndoPlan` has no I/O, so the simulation drives the same code. An object's own TID shows a later write. The log after the last undone commit is therefore read only for
keys and for objects that the undo deletes, and a batch of edits needs none of it. Objects that nobody else wrote during the batch are all read at the snapshot before its first commit, in
requests of 1,024, instead of at one snapshot for each commit.

## Indexes

The design inverted the recorded key operations, and refused after any change of the definitions; its model found a wrong index in 248 states without that refusal.
Reading the previous entries from the old snapshot has a further hole, found by reasoning: while an index is being built, that snapshot may lack an entry that the
restored member needs, and the build may have passed the member since.

So `MemberRestorer` computes entries from the current and the restored bytes with the current definitions, like any write of a member. It needs no keys in the
[commit record](commit-record.md), no lookups at old snapshots (2.2 million for the second batch below), and maintains an index that was added after the batch. All unique keys are
released before any is taken, because members may have exchanged them. The costs: the byte-level `undoCommits` refuses members, and the commits of an index build cannot be undone.

## A batch at the start of the change log

No server can tell whether the expired part of the log had commits with a label. On a server with 20 s of history and other writers, `undo --label` selected the last 3
of 7 commits and reported success, in one of six attempts. In the others a selected commit was below the horizon, since the log expires in files of 16 MiB.

| Option | Result |
|---|---|
| Print the time of the first commit | It did, and the rest of the batch stayed unnoticed |
| Always require `--since` once the log has expired | Exact, but that is every database older than a day |
| **Require it unless the log shows a time without a selected commit before the first** | That time is an hour, or the batch's duration if longer. It misses only a batch that paused for longer |

## Undo in parts

The manual undoes a batch that exceeds one commit in parts, newest first. That failed whenever the parts shared an object or a key, as the commits of a job share its progress
([bug 941](bugs/bug-941-undo-in-parts.md)): the newer part and its undo were both later writes.

| Option | Result |
|---|---|
| Skip a job's progress objects | A partly undone job would resume after members that are reverted. An application's own progress record would still be refused |
| Trust the `undoneTids` of the commit record | The transaction of an undo may write anything else, and ZODB's merges |
| Compare values only | Removes an equal value that a later writer stored on purpose |
| A mark for a pure undo in the record | A format change, and the undos that 0.4 has saved lack it |
| **Both the record and the values** | No format change. A refusal reads the conflicting objects once more |

A commit after the last undone one is *reversed* if it is an undo that is still in effect and names only such commits, or if such an undo names it. It is no conflict for an
object or key that equals its state at the last undone commit. Values are compared first, so the change log is read only
for objects that are unchanged. An undo that only removed a reference, or left a map unwritten, matches no filter, so an exemption reads the whole log since the batch.

The records' added references are complete only together with the strict rule, since they omit a reference that moves and a target that the commit stores. So an undo that uses any
exemption and deletes objects reads the current state of everything that any later commit wrote, and is refused if that refers to one of them
([bug 1330](bugs/bug-1330-undo-deletes-linked-object.md)). The cost grows with the writes of all clients since the batch, and was not measured. An undo without an exemption reads no more than before.

**Limits.** A reversed commit *between* the selected ones is still a conflict. So is an object whose type the newer part changed, since its undo adds a former type to the header.
The simulation's driver reports no
unchanged state to the plan, so it checks the strict rule, and `UndoTest` checks this one.

## Results

On three servers and 4 busy cores, `tidemark undo --label` took 2.8 to 4.8 s for 10,000 commits that each added five words, and 8.1 to 9.8 s to restore 10,000 erased
articles with 2.2 million entries. Each undo was faster than its batch; on a standalone server the second kind took 6.8 and 7.6 s, and its batch 4.2 and 5.6 s. After one of each kind, every article and index entry was compared with the original.

The first 1,200 seeds of the simulation saved 3,115 undos, 602 of which restored a deleted object, and refused 5,374. Three seeds failed, all in the workload: it
deleted an object that it had just created, and now an undo could do so first. The planted defect skips the scan of later commits. Writing the oracle exposed
one gap in the client: an object that is absent both before and after the undo was neither written nor checked, so a concurrent undo could restore it. It is now checked.

**Wrong guess.** I expected the undo of 2.2 million entries to exceed what a server with `-Xmx1g` admits, and considered splitting it into several commits. It fits, so undo stayed atomic.
