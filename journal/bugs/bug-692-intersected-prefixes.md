# Bug 692: the manual understated the cost of intersected prefixes

- **Found by** an independent model-written comparison of random queries with a model. Its answers were right, but one page took 204 s.
- **Cause.** A server answers at most 1,024 keys of ranges in one query, and the client asks for every combination of the ranges' parts. The manual promised a round trip for each 1,024 keys.
- **Measured.** A page of 20 among 20,000 members, on a standalone server on a busy host, one run each:

  | Keys of each prefix | Round trips for two prefixes | For three |
  |---|---|---|
  | 1,000 | 4 | 27 |
  | 2,000 | 16 | 216 |
  | 4,000 | 64 (0.4 s) | 1,728 (19 s) |

- **Fix.** Release 0.4 only stated the product in the manual. The fix of [bug 910](bug-910-intersected-unions-never-end.md) makes it a sum, and has the tests.
