# Bugs 789 and 1029: word search missed phrase ligatures and subscripts

- **Found by:** a model's independent test, on the released programs.
- **Symptom:** The spelled-out phrase missed U+FDFA, and `CO2` missed `CO₂`.
- **Cause:** Text was split before NFKC, which moves the word boundaries of such characters.
- **Fix:** The index also has the words of the text with those characters expanded, and a query looks those up; see [search keys](../search-keys.md). The former words stay, so `tide` still finds `tide²`, which was the objection in bug 244.
- **Failed first:** The test over all compatibility characters found U+FCF2, whose form has the same boundaries but contains a tatweel.
- **Remains:** Trade marks and fractions only separate, on purpose: a query `Tide™` should find `Tide`, and `1½` has no word `11`.
- **Cost:** More keys for texts with such characters, and an index of 0.4 needs a new build; [measured](../search-keys.md#cost).
- **Tests:** `WordSearchTest.searchFindsTheText` and `searchIgnoresTheCompatibilityFormOfEveryCharacterButTradeMarksAndFractions`.
