# Bug 1030: an index ignored the default of a generic component

- **Found by:** a model's independent test, on the released programs.
- **Symptom:** `@StoredField(defaultValue = "general") T section` read as `"general"` in an old member, which the index omitted.
- **Cause:** The translator took the default from the erased type, `Object`.
- **Fix:** It uses the type argument, as a read does. If that is unknown, a declared default counts as none, so the build writes the member again.
- **Cost:** An index of 0.4 with the wrong default is refused. One that only iterates over a generic list stays, because null and an empty list give the same keys there.
- **Test:** `KeyTranslatorTest.absentComponentOfAGenericRecordHasTheDefaultOfItsTypeArgument`.
