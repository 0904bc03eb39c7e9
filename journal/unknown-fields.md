# Unknown fields: refusing instead of guessing

**Problem.** Old code that builds a modified copy of a record omits the fields that only new code declares. The copy looks like an insertion:
`[copy, original]` has the same instances as a prepended record ([bug 159](bugs/bug-159-moved-original-hides-loss.md)). Eight classes paired old and new records to guess
which it was, and each guess had a counterexample (196, 197, 215). Of 256 writes with two parents, 90 still gave a copy without its fields, and the order decided 4 pairs.

| Option | Result |
|---|---|
| Pair better | Undecidable, as above |
| Register each type's fields in the database; code that lacks one writes only instances of known origin | Also covers a copy whose original was read in another transaction. But it needs a scan of all data, and from new code's first write on, every nested insertion of old code fails, also in transactions that touch no new record. A rolling deployment would stop most writers |
| The same, once the process has decoded such a record | No scan, but the same refusals, and they depend on what a process happened to read |
| **Once a transaction has seen such a record, it writes only instances of known origin** | Chosen. Of the existing tests none lost a field or a refusal, and 14 that expected a saved insertion got a refusal, which `clearFields` removes |

`FieldLossCheck` has that rule and a second one. The replacement of a whole object or of an equal record is exempt from the first, or no `update` would work. It could
still be the copy of another record that the transaction removes, so a removal ends that exemption. Removals are no longer cancelled across writes. That deleted
`MovedRecords`, `RecordOrigins` and the limit of 7,000 moved records: 300 lines less.

**A gap in the prototype.** It counted only decoded records as seen. A transaction that stored an original from an earlier transaction beside its modified copy decodes
nothing, so a written record counts too.

**What remains.** A transaction that never meets the original has the inputs of an insertion. Its copy lacks the fields, and the original keeps them.

**Cost of the common case.** The former check put every record that a transaction read beyond 256 KiB into a weak identity set. Now a transaction without unknown fields
only keeps its last 4 MiB of reads and writes in two lists. If it meets such fields later, older instances count as new, which can only cause a refusal.
CPU time in ns, without a commit; three alternating runs on a busy machine, each the best of 12 rounds. The objects have 20 nested records, except in the first row.

| | 0.3 | Now |
|---|---|---|
| A transaction with one `update`, two fields | 1,660, 1,539, 1,707 | 1,746, 1,587, 1,638 |
| A transaction with one `update` | 4,540, 3,999, 4,365 | 4,614, 4,328, 4,922 |
| A cached `get` in a writing transaction that reads 5,000 objects | 2,583, 3,268, 3,057 | 271, 262, 233 |
| An `update` in a transaction of 5,000 | 16,444, 17,329, 18,277 | 4,843, 4,750, 5,421 |

Small transactions gain nothing: they were already lazy. The right column also has the check against concurrent calls, which 0.3 lacks.

**Tests.** `NewInstanceTest`, `FieldLossTest` and `FieldHistoryPropertyTest`.

**The remainder depended on the order,** until [bug 704](bugs/bug-704-copy-before-read-loses-field.md). The failure model first said that a copy loses its fields only if its transaction never meets unknown fields. An independent model-written
test inserted a copy, then read the original, and was saved. Refusing that at the commit was rejected: before it meets unknown fields, a transaction does not match equal records or keep more than
4 MiB of reads, so a large batch would be refused for one late read. It would also not close the remainder, since a copy that another process made has the inputs of a new record. In 16 orders
of copying, reading, removing and 10 MB of other updates, no stored field was lost.
