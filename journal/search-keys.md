# Search keys beside the words

**Problem.** Bugs 719, 789 and 1029 need other keys. A new `Words.VERSION` used to stop searches and writes until a rebuild, and applications of 0.4 can write only indexes of version 3.

| Option | Result |
|---|---|
| `splitText` gives pairs in place of words | Programs that pass strings, such as `equalTo(createKey(word))`, would miss longer words in a new index, and pairs would miss in an old one |
| Queries of pairs across word boundaries | `我们喜欢音乐` would no longer find `我们都喜欢音乐` |
| Index every substring | Up to the longest word's length in keys for each character |
| **Keep the words, and add keys to the index** | Chosen. Iteration and `createKey` are unchanged, so strings work on both versions. `withAllKeys` receives the `Words` itself, and looks up what the stored version has |

A query is divided by the dictionary, and each word of three or more characters becomes its pairs. Every text that contains the query has those, and so does every text that matched before.
The price is further matches: `京都` finds `東京都`, and a long word finds a text that has its pairs apart.

**Upgrade.** The stored expression names its rules, and 0.5 computes both. So an index of 0.4 serves both releases, and `rebuildIndexes`, which applications call at each start, leaves it alone.
Its successor is built under a new name while the old one answers. That needs no new state of an index, which 0.4 could not decode.

**What cannot work side by side.** A process of 0.4 cannot write a collection that has an index of version 4: every writer maintains every index, and it lacks the rules.
Servers do not know which releases will connect later, so nothing can delay such an index; the upgrade steps do. With real processes of both releases, searches and `checkIndexes` were right on a shared index of version 3.
Once 0.5 had added one of version 4, `rebuildIndexes` of 0.4 replaced it with version 3, which both could use again.

## Cost

Three alternating runs on two cores of a very busy host. Inserts are the calling thread's CPU time in µs without the commit, the best of eight rounds.

| | 0a9530cc | Now |
|---|---|---|
| Insert of 350 ASCII words | 122.5, 83.8, 87.8 | 93.4, 89.2, 98.2 |
| Insert of 109 Chinese and Japanese characters | 174, 160, 160 | 255, 198, 175 |
| Its writes of objects and entries | 55 | 170 |
| First use of `Words.VERSION`, in ms | 4, 4, 5 | 313, 236, 256 |
