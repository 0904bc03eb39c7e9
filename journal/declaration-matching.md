# When a declaration matches a stored index

**Problem.** Bugs 780, 786, 791, 1028 and 1030 are one mistake: the stored expression and the Java function agreed on the records of one code version, but not on all stored records.
The rule is now that a declaration matches only if it gives the stored key for every stored record.

**Aliases** were the hard case. The manual's way to rename a field deploys an alias beside the existing index, and that is right unless a member is already stored under the alias.

| Option | Result |
|---|---|
| Refuse every difference | Stops that documented deployment, although its keys are nearly always right |
| Add the alias to the stored definition | Needs the same scan and the role `write`. A writer can commit between the scan and the change, and the older code's declaration then differs instead |
| Store the field names that members have | Unknown for existing data, and writers of 0.4 would not maintain them |
| **Compare both definitions on the members, once in each process** | Chosen. Only members with one of the differing names are evaluated. Later writes under the alias are refused by the writer |

**Defaults** get no such scan, because old code may insert a member without the field at any time. A stored default needs the same declared one.

**Mixed releases.** A program ran alternately on 0.4 and 0.5 against one server, with four indexes of 0.4 and a guarded one of 0.5. Each release accepted the four, and `checkIndexes` found no difference after each one's writes.

**Test.** `IndexEvolutionPropertyTest` compiles 30 applications of four versions, which differ in a field's presence, names and default, at three depths. One version builds an index, all write, and each declares it.
Either it is refused, or every member that it can read is listed under the key of its Java function. It fails on 0a9530cc.

## Cost

CPU time of the calling thread in µs, without the commit, with the check of bug 704. Three alternating runs on two cores of a very busy host; each figure is the best of eight rounds, or of four in the last row.
The objects have 20 nested records.

| | 0a9530cc | Now |
|---|---|---|
| A transaction that edits a member's title, with two indexes | 26.7, 27.8, 26.4 | 28.4, 26.6, 29.3 |
| A transaction that updates a plain object | 7.9, 6.7, 8.6 | 7.5, 7.0, 7.1 |
| One update in a transaction of 25,000 | 23.3, 19.9, 19.9 | 25.5, 22.4, 23.0 |

The scan for aliases was not timed.
