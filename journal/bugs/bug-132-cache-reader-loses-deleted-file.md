# Bug 132: a deleted cache directory and an interrupt ended all hits from the cache's file

- **Found by** an independent model-written review of the clients.
- **Symptom.** After the directory was deleted under a running client and a reading thread was interrupted, every read of the file failed until a restart. No answer was wrong.
- **Cause.** An interrupt closes the channel, and `RecordFileReader` opened it again by its path.
- **Fix.** The reader keeps a `RandomAccessFile`, which no interrupt closes, and uses it once the path is gone or names another file.
- **Cost.** One more file descriptor for each client. In that state the file's reads run one at a time.
- **Test.** `CacheDirectoryTest.readerKeepsItsFileAfterADeletionAndAnInterrupt`.
