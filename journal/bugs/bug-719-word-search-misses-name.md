# Bug 719: word search missed a name inside Chinese or Japanese text

- **Found by:** a model's independent test, on the released programs.
- **Symptom:** 3 of 10 searches failed: `日本` missed `日本人`.
- **Cause:** The index had only the dictionary's one division of each sentence.
- **Fix:** It also has each character and each adjacent pair, and a query looks up the pairs of its words. [Search keys](../search-keys.md) has the options, the cost and the upgrade.
- **Remains:** Thai, Lao, Khmer and Burmese, whose letters are too few for pairs; `withAnyKey` for words of three or more characters; indexes of 0.4 until they are replaced.
- **Test:** `WordSearchTest.searchFindsEveryPartOfAChineseOrJapaneseSentence`.
