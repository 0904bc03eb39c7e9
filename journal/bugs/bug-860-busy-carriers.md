# Bug 860: busy virtual threads stopped a whole client

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** While virtual threads computed on every carrier, a cached read on a platform thread neither returned nor threw.
- **Cause:** A virtual thread that held the session's lock was unmounted at the monitor of `EpollSocket`, and got no carrier again.
- **Fix:** A virtual thread is pinned while it may hold that lock, and the state that callers share with the scheduler has locks without
  a queue. See [pinned-callers.md](../pinned-callers.md).
- **Cost:** A pin takes 0.32 µs; [the design](../pinned-callers.md#cost) has the figures. It caused [bug
  1320](bug-1320-pinned-last-carrier.md).
- **Tests:** `BusyCarriersTest` forces both mechanisms. Its first test failed without the pin, and its second with a
  `ReentrantLock`. The original case stalled in its 62nd computation on bc565ad8, and in none of 912 with the fix.
