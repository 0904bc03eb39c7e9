# Bug 78: each killed process left a native library in the temporary directory

- **Found by** an independent model-written integration test.
- **Symptom.** Each run of a server left a `liblz4-java-*.so` of 148 KiB.
- **Cause.** lz4-java relies on `deleteOnExit`, which a kill and `Runtime.halt` skip.
- **Fix.** `Lz4Library` finds the file's name in `/proc/self/maps`, and deletes it and its lock file right after loading. Other systems than Linux are unchanged.
- **Cost.** One read of that list at startup.
- **Test.** `Lz4LibraryTest`.
