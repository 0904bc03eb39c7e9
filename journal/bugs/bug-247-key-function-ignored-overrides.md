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

**Not done.**
- The accessor of a collection is still taken to return an equal one. Most overridden ones copy it with calls that have no translation, and would be refused.
- The accessor of a component that the constructor assigns is not run, because it receives another value than the stored one.
- `URI.equals` ignores the case of a host, so `distinct` before `toString` can keep one key more than Java.
- Where Java throws a `NullPointerException`, a condition or a concatenation still gives a key. The manual promised a null key, and is corrected.

**Tests.** Three of `KeyTranslatorTest`, from `overriddenAccessorAppliesToAnAbsentField` on.
