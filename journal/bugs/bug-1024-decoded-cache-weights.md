# Bug 1024: the cache of decoded objects exceeded its size

- **Found by:** a model's independent test.
- **Symptom:** Objects with lists of URIs retained far more than the cache's 64 MiB.
- **Cause:** Every value weighed its encoding plus 64 bytes. A measurement of each type showed the heap at 3.9 times that weight for short URIs,
  1.8 for texts with one character outside Latin-1 and for small sets, 1.7 for decimals, and 1.5 for small maps and zoned times.
- **Fix:** Each codec adds the overhead of its type, and unknown fields count with the data that they retain.
- **Remains:** The result of a `ValueConverter` weighs as much as its stored value.
- **Cost:** The decoder scans each text up to its first character outside Latin-1.
- **Test:** `DecodedSizeTest` measures 18 kinds of value in a JVM of its own. The original case retains 47 MiB.
