# Bug 715: a writer that was limited to comments published articles to subscriptions

- **Found by:** a model's independent test of release 0.4; the manual stated it.
- **Symptom:** A subscription of `Article` delivered a member of `comments`. With a wrong field type, it stopped at that object.
- **Cause:** Scans and feeds selected by the header, which the writer chooses. The primary checks only the collection, by the first reference.
- **Fix:** `TypeSelector` skips a protected object whose collection has no type that is related to the selected one, also if its header is unreadable.
- **The risk** is to skip an honest member, because a collection recorded only the types of its creation. So types are related through the reader's sealed
  interfaces, and `openCollection` records new types if its certificate may. A limited writer cannot.
- **Cost:** A scan or feed loads the definitions once for each collection in which it selects an object.
- **Remains:** If the types of two collections share a sealed interface, a limited writer can still store the other type. Code without the interface skips the
  members of a subtype that no name with full rights has declared yet.
- **Test:** `MemberTypeTest`.
