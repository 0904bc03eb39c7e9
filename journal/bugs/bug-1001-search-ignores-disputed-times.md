# Bug 1001: a search by time ignored the second time of a disputed commit

- **Found by:** a model's independent test.
- **Symptom:** For 10 minutes after a standalone server's clock stepped forward, `gc --keep 1h` and `history trim --keep 1h` deleted the newest
  data, and `beginAt(instant)` showed commits from after `instant`.
- **Cause:** `findTidAt` used only the cluster's time of a commit, or its TID if that was unknown.
- **Fix:** `--keep` no longer searches ([bug 1000](bug-1000-keep-trusts-the-commands-clock.md)). `TimeSearch` throws `AmbiguousTimeException`
  unless the last commit of the snapshot is certainly at or before the time, and the next certainly after it. A later dispute refuses too, until
  an undisputed commit confirms its later time, as in a restore.
- **Rejected:** Letting the client's recorded time decide. A client on the server's machine shares its clock. Refusing whenever a client
  disagrees would let one client's clock disable `beginAt`, which promises the cluster's times.
- **The case** calls `beginAt(instant)` without catching a refusal, although its report asks for one. The server cannot tell a suspend from a
  wrong wall clock, so no answer is certain. Its replacement accepts the refusal, and also fails on a wrong snapshot.
- **Cost:** The search must now find the commit before the time, and read a page after it. No load or commit is affected.
- **Test:** `WrongClockTest` generates 12 clock faults, and checks each call that takes a time at the time of each correctly dated commit.
