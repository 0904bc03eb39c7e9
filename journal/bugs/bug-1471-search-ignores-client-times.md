# Bug 1471: a search by time trusted a standalone server that had started with a wrong clock

- **Found by:** a model's independent test of the fix for [1003](bug-1003-search-assumes-ascending-times.md).
- **How it showed:** The server ran once with a clock that was 2 h ahead. For a true time within that run, `beginAt(instant)` returned a stale
  version, and `undo --since` undid three commits instead of two. `restore --to` refused the same time.
- **Cause:** The recorded backward step starts at the correction, so it does not cover the true times of that run. Only the clients'
  times in the commit records show the error, and `ListCommits` omitted them. `WrongClockTest` probed only times that the server had read correctly.
- **Fix:** The list has the client's time, a field that clients of 0.4 ignore. `TimeSearch` refuses if the commit on either side of its
  result has a client's time that differs by over 1 s and lies on the other side. `restore` shares that comparison.
- **Not chosen:** Comparing every commit of the page. One client with a wrong clock would then make nearly every search fail.
- **Cost:** 10 bytes for each listed commit of a standalone server, and no further request. A search is now also refused if the commit next to
  its result comes from a client whose own clock is wrong, or was in transit at that time and took over 1 s. The record does not show the difference.
- **Remains:** A server of 0.4 omits the field. If the server and the committing client share a wrong clock, nothing records the true time.
- **Test:** `WrongClockTest` now probes the true time of every commit. Five of its twelve faults fail without the fix.
