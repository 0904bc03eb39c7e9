# Bug 232: a counter wrapped to a negative sum

**Cause.** Servers added modulo 2^64.

**Options.** Refusing the addition needs the sum at the vote, so additions would have to exclude each other. Saturating loses additions, and
depends on their order. With 128 bits every addition is exact, and only a read has to refuse.

**Fix.** A new operation adds exactly. Sums and operands take 8 bytes if they fit a `long`, and otherwise 16, so no ordinary counter changes its bytes.
The old operation keeps its code and its meaning, since logs, patches and backups contain it; votes may not use it.

**The trap.** Servers combine a leaf's patches before they apply them, and each server decides by its own cache where a chain starts. An old addition followed by a new one
does not combine: whether the first wrapped depends on the stored sum. Combining them would have given servers different bytes. `combineSequence` starts a
new step where the kind changes.

**Failed first.** An operand of always 16 bytes made the bounds on a leaf's size trivial. But a commit of 209,000 new counters then needed 40.1 MiB of a limit
of 36.6 MiB, and was refused. With 8 bytes, a result can be 8 bytes longer than its operation, which `CachedNode` adds to its bound on an entry.

**Tests.** `CounterOperationsTest`, `PersistentCounterTest.sumOutsideALongIsRefusedAndLosesNoAddition`, and
`TreeUpdateTest.theSameOperationsAlwaysGiveTheSameNodes`, whose checksum for the old operation is unchanged.
