# Bug 243: some translated key functions gave other keys than Java

**Found by** an independent model-written test, which compared 100 functions with the JVM's results on 150 members of a running server.
17 were accepted and gave other keys, or threw where Java does not.

| Function | Java | Index |
|---|---|---|
| `Set.copyOf(post.authors()).size()` | 3 | 1 |
| `post.editor().map(Author::nickname).isPresent()`, where the nickname is an empty `Optional` | true | false |
| `post.nickname() != null`, likewise | true | false |
| `"LIVE".equals(post.status())` | false | true |
| `post.author() == post.editor().orElse(null)` | false | true |
| `-post.rank()` of the lowest `int` | The same value | 2^31, at which `getKey` threw |

**Cause.** The translator had no types, and stored values have fewer distinctions than Java's. An empty `Optional` is null, an enum is text,
and a record has only the fields that some index reads. So the first function also depended on which other indexes the collection had.

**Fix.** Each symbolic value has its static type (`TypedExpression`). A null test or a comparison is translated only if the types make it mean
the same for stored values, and is otherwise refused at the declaration. The operator `DISTINCT` is gone: an index ignores repeated keys, so only a size or
an element's index can show it, and a function with both is refused. The negation of an `int` has its own operator.

**Rejected.**
- Comparing all stored fields of two records. Unknown fields, absent defaults and the order of a set still differ from `equals`.
- Taking types from the bytecode's descriptors. They are erased for the elements of a list, and in generic methods.

**Cost.** Counting the distinct strings of a list was exact, and is now refused too. Only declarations do more work.

**Tests.** Four of `KeyTranslatorTest`, from `sizeOrIndexAfterRemovingDuplicatesIsRefused` on.
