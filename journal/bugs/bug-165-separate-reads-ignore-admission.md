# Bug 165: `clear` ignored `setCacheAdmission(false)`

- **Found by** an independent model-written test of the clients.
- **Symptom.** `clear` of a map with 50,000 records put about 2,100 nodes into the cache of a client whose transaction had disabled admission.
- **Cause.** The typed layer makes some reads in a separate snapshot, which had the default setting.
- **Fix.** All of them begin through `ObjectSnapshot.beginSeparateRead`, which copies the setting.
- **Cost.** None.
- **Test.** `BatchWorkTest.clearFollowsCacheAdmission`.
