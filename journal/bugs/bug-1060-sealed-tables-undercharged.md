# Bug 1060: filling about 100 maps of sorted runs ended every server

- **Found by:** a model's independent test of this release's fixes, with server processes.
- **Symptom:** `OutOfMemoryError` at `-Xmx256m`, with no fault, also in 0.4. Each idle map kept 1.8 MB.
- **Cause:** The pending flush of a table was charged by its number of slots: 4 KiB for a first table that holds 1 MiB. So no idle map's
  tasks were cancelled.
- **Fix:** It is charged the bytes that the table had when it was sealed, and after a restart a full table's. No result of apply changes.
- **Rejected:** Reading the table's last slot, which adds a read that can fail to apply.
- **Cost:** One map entry for each tick. Not timed.
- **Test:** `RunFormatTest.flushOfATableWithFewSlotsIsChargedItsBytes`.
