# Bug 247: translated key functions ignored three kinds of the application's methods

**Found by** a second independent model-written test, which compared about 25 functions with the JVM's results on an embedded server.

| Function | Java | Index |
|---|---|---|
| `Page::title`, whose accessor returns `"untitled"` for null, of a member from before that component | `untitled` | No entry |
| `tags().stream().distinct().map(Tag::label)`, where `Tag.equals` compares only IDs | One label | Both labels |
| `Status.name(post.status())`, a static method of the enum | Its result | The constant's name |

**Cause.** The translator took a method by its name for the one that the compiler or the JDK supplies.

**Fix.** It runs an accessor's code like that of any other method, so a plain accessor gives the same expression as before. It refuses to remove
duplicates of a type that contains a record with its own `equals`. Only declarations do more work.

**Four further differences.**
- A collection's accessor, such as `tags.isEmpty() ? List.of("untagged") : tags`, gave no key for a member from before that component. Running its code would refuse most overridden accessors,
  which copy with calls that have no translation. A stored field already is the accessor's result, so only the default of an absent one was wrong. Such a field now has none, and a build writes the member again.
- The accessor of a component that the constructor assigns is not run. That is right for the same reason: the field has no default.
- `URI.equals` ignores the case of a host, so `distinct` before `toString` kept one key more than Java. That is refused.
- Where Java throws a `NullPointerException`, a condition or a concatenation still gives a key. Java has no result to differ from, and the manual says so.
  A refusal would cover nearly every condition, since any component that is no primitive may be null.

**Tests.** Seven of `KeyTranslatorTest`, from `overriddenAccessorAppliesToAnAbsentField` on.
