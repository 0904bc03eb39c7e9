# Bug 910: an intersection of wide unions did not end

- **Found by:** a model's independent test.
- **Symptom:** 16 intersected `withAnyKey` queries of 200 keys each, on 100 members, made 42,147 requests in 30 s, of 4^16.
- **Cause:** `SelectionCursor` halved a term whenever a query exceeded 1,024 keys, and asked for every combination of the halves. [Bug 692](bug-692-intersected-prefixes.md) is the same product.
- **Fix:** Once the splits of several terms have made over 16 parts, each term with several keys gets a cursor of its own, and the client intersects those
  ([design](../work-bounded-by-bytes.md#intersections)). The reproduction returns its 10 results in 0.2 s.
- **Cost:** The client then receives the entries of each term up to the last result. Not timed.
- **Tests:** `SelectionCursorTest.requestsGrowWithTheSumOfWideTerms` and `singleWordNarrowsEveryWideTerm`. Eight of their nine cases fail on 0a9530cc; the ninth has only two terms.
