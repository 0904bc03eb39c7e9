# Bug 238: a third word selected nothing

- **Found by** a model-written test of plain use.
- **Symptom.** `withBothKeys(a, b).equalTo(c)` was empty for all data, as was `equalTo(a).equalTo(b)` on a word index.
- **Cause.** Every condition narrows one interval of keys. On a multi-valued index, a reader expects it to test another key of the member.
- **Fix.** There, only a bound may be combined with a bound or one prefix, and any other second condition throws.
- **Rejected.** Throwing only if the interval becomes empty keeps more programs working, but then the data decides whether a program throws. An intersection of three keys needs a new query on the servers.
- **The same mistake elsewhere.** A second `after` replaced the first; now both apply. `after` with an entry of another first key of `withBothKeys`, and `checkCurrent` in a transaction with a later snapshot, which missed the changes in between, now throw.
- **Test.** `IndexQueryTest`.
