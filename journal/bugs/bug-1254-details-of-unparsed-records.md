# Bug 1254: some revisions' details last only as long as the change log (open)

- **Found by:** the model that wrote the fix of [bug 703](bug-703-expired-metadata.md), as its remainder.
- **Symptom:** After a restore, or a day, `history()` has `(not retained)` for a record that the storage could not parse, for a deletion, and for a revision
  of an earlier release or of `tidemark undo`. The usual source of unparsed records is a copy of a compressed or encrypted storage without its wrapper.
- **Cause:** A record names the blob with its details in its reference list. A list with any OID counts as complete, so an unknown one must stay empty. A
  deletion has no list.
- **Fixed in part:** The first pack parses through the wrapper and corrects the lists. It now also stores and links the details that the change log has for
  each corrected record. They name the record's serial, as those of a copy do. That takes one `FIND_COMMIT` for each such transaction, and does nothing
  for a record whose commit has expired by then.
- **Tests:** `test_first_pack_stores_those_of_records_that_could_not_be_parsed`. `test_record_that_cannot_be_parsed_keeps_them_after_a_restore` is expected to fail.

## Tried: a details blob with unknown references

`experiments/unknown-details/changes.patch` applies to the commit that added it. An unparsed record links its details like any other, and *the blob* has the
unknown list. A collector of any release that reaches the record then reaches the blob, and refuses. No format changes. One run of each case:

| Case | Product | Prototype |
|---|---|---|
| An unparsed record's user after a restore | Lost | Kept |
| `tidemark gc` before the lists are corrected | Refused | Refused |
| A pack to the present, through the wrapper | Collects | Collects |
| A pack to a time before the write, as `pack(days=7)` after a copy | Collects | **Refused** |

Every object that was written after the pack's time is a root, so the blob is traced although no record links it any more. The pack cannot mark the blob as
complete instead. A replaced revision still links it, and `tidemark undo` could restore that revision with a list that omits its real targets, which the next
collection would delete. By reading, `tidemark undo` and workers of 0.4 also take the record's list for complete when they check whether a deleted object is
still referenced. The prototype risks objects to keep a user's name, and was left out.

## Not built

| Option | Obstacle |
|---|---|
| An envelope with an incomplete list | Clients of 0.4 treat an unknown envelope format as damage |
| The blob's OID in the record's header | Workers of 0.4 accept two headers. A copied record needs the first one's only field for its serial. They take a record with the second for a blob, and their undo gives it a complete list without its targets |
| An index from serial to details, which would also cover deletions | The collector's only lasting root is object 0, the application's own record. Objects under reserved OIDs keep nothing alive |
| Details for revisions of earlier releases | Older than the change log, they exist nowhere |

The rest needs a change on the servers: a list that states that it is incomplete, and a tombstone with a list.
