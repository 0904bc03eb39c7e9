# Bug 791: the index ignored a key record's overridden accessor

- **Found by:** a model's independent test, on the released programs.
- **Symptom:** With an accessor that returns lower case, `find` missed a member by its own key, and a second member took an equal key.
- **Cause:** The index held the components, and a query encoded the accessors' results.
- **Fix:** A key record is flattened through its accessors, which are translated like other methods. The same mistake applied to a collection's accessor in a record that the function creates; that is refused.
- **Rejected:** Translating the accessor only for created records. A stored key record may be older than its accessor, and the definition would not show that.
- **Cost:** An index of 0.4 whose key record overrides an accessor needs a new name, even if all its members were written with that accessor.
- **Test:** `KeyTranslatorTest.keyRecordIsIndexedThroughItsAccessors`.
