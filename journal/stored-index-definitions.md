# Index definitions as stored data

It replaces the first four decisions of [declared indexes](declared-indexes.md), and closes [bug 55](bugs/bug-55-index-bypassed.md).

## Problem

An index was a Java function, and processes compared functions by their results: a checksum in each member, a sample of 16 members, and a
recomputation for each member that a query read. Two functions that agreed on the sample still saved duplicate unique keys. The bug's entry
proves that no check of opaque functions can prevent that. The recomputation took 330 of a search's 520 µs, every writer needed every
declaration, and no command could build or check an index.

## Options

| Option | Result |
|---|---|
| A version number or a hash of the bytecode | Misses `toLowerCase()` under two locales and changes in called methods, or refuses every refactoring |
| More checksums | An insert has no old entries to verify |
| A builder of paths, such as `field("slug").lowerCase()` | Exact, but breaks every declaration, and loses the compiler's type checks |
| Translating accessor chains and `Words.splitText` alone | A prototype took 104 lines. It refuses much of what the existing tests and programs declare: lower case, record keys, `split`, partial indexes |
| **Translating the bytecode by symbolic execution** | Chosen. The guide's declarations and every declaration of the independent tests compile unchanged |

`KeyFunction` is serializable, so `SerializedLambda` names the method. `SymbolicFrame` runs its instructions on expressions, follows both
sides of each forward jump, and inlines the application's own methods. `LibraryCalls` lists the JDK's methods that have an operator. Anything
else is refused at the declaration, so the language can grow, and is never silently wrong. The first entry feared that paths "grow into an
expression language". They did: 28 operators. Static types [decide which comparisons are exact](bugs/bug-243-translated-keys-differ.md). `KeyTranslatorTest` compares each translation with the JVM's result on 100 generated records.

## Decisions

| Question | Chosen, and why |
|---|---|
| Evaluate on records or on stored bytes | Bytes. Commands need no classes, and old code indexes a field that it only carries as unknown |
| Case conversion | The JDK's, without the case pairs that are newer than Unicode 16. ICU4J's has its own rule for the final sigma and newer tables, so a lookup with the application's `toLowerCase` could miss. A version taken from the running JDK would stop all writes at a JDK upgrade. Unicode only adds case pairs, so a later JDK can compute the old mapping |
| `toLowerCase()` without a locale | `Locale.ROOT`, unless the default locale converts differently; then it is refused |
| Another tokenizer version | Refused until `rebuildIndexes`. A writer with other rules would not remove the stored entries |
| An absent field | Its declared default, which is part of the definition |
| A default that the constructor supplies | No stored value has it, so a query would miss such members. If the constructor assigns the parameter, the definition has no default: a typed build writes the member again, and other writers and the command are refused |
| A key record whose constructor changes a value | Refused, since the key would differ from the function's |
| A field's stored name changes | The definition keeps the names that it was built with, and a write under another one is refused. Adding aliases in place would change the keys of members that already have a field of that name |
| The members' type | The collection stores its names. Without declarations, nothing else stopped an insert of any record |
| Checking 300 million members | Sums of entry hashes in 65,536 buckets, and a second pass over the differing ones. A sum for each member and index would take several GB |

## A build no longer writes members

The checksum also told a writer whether the build had reached a member, which is why a build rewrote each. Now a writer sends the same
difference to an unfinished index as to a complete one, and the build puts all entries of each member under a read check of it.

A unique index needs one more rule, because an unreached member's old key may belong to another member. The writer must not remove that entry.
It must still check the key: otherwise the other member releases it, the build gives it to this member, and the writer's commit leaves it stale.
`buildConflictsWithAWriterThatLeavesADuplicateKey` scripts that race. `UniqueBuildModelTest` passed 400 seeds, and `IndexModelTest` 40.

A batch saves the members before the one at which it fails. So both members of a reported duplicate are in the state that the message names.

## Cost

CPU time of the calling thread in µs, for 1,000 cached articles of 350 words with three indexes. Writes are without their commit. Each figure is the best of eight
rounds; three alternating runs on a busy host, with four cores for client and server. The new version also has the [new tokenizer](word-rules.md) and the check of overlapping calls.

| | db585327 | Stored definitions |
|---|---|---|
| `find` | 1.43, 1.82, 1.34 | 1.30, 1.35, 1.44 |
| 20 members of a section | 14.6, 19.0, 14.2 | 9.3, 8.9, 9.3 |
| 20 members with a word | 452, 429, 352 | 41, 35, 33 |
| Insert | 70, 65, 61 | 72, 71, 71 |
| Edit of the text | 48, 50, 49 | 73, 70, 59 |
| Edit of the title | 58, 51, 48 | 11, 10, 11 |

An index whose fields are unchanged is skipped. An edit of the text is slower: it now reads the old bytes from the cache and parses the text of both
versions. Its profile is still led by the scan of the words and the table of keys.

`tidemark index check` compared 5.06 million entries of 20,000 articles in 8 s (one run).
