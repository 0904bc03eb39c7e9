# Bug 861: popular objects that had grown were preloaded at any size

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** Eight popular objects were replaced by 30 MiB each. A client with `-Xmx96m` that never read them ran out of heap.
- **Cause:** `ReaderGroup` measured an object only at every eighth write, and a preload had no limit on sizes. Its pause counted an
  envelope that the result omitted as 0 bytes.
- **Fix:** The server measures an object in each round in which it was written. An object can still grow after its announcement, so the
  `Preloader` asks for the sizes at its snapshot, and loads only those of up to 64 KiB. That also works with servers of 0.4.
- **Not chosen:** A limit in `Load`. Loads join each other in flight, and servers of 0.4 would ignore it.
- **Cost:** One more request and round trip for each batch of 32 preloads. It was not timed.
- **Tests:** `objectThatHasGrownInOneWriteIsNoLongerAnnounced` and `objectThatHasGrownSinceItsAnnouncementIsNotPreloaded`, in the
  `PopularObjectsTest` of the server and of the client.
