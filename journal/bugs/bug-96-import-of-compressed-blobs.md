# Bug 96: the import of a compressed Data.fs omitted its blobs silently

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** `tidemark-zodb import` exited with 0, and the blobs' contents were absent.

**Cause.** The check for blobs, like the search for references, looked at the transformed record.

**Fix.** Import refuses a record that is no pickle, unless `--untransform` names the function that decodes
it. Looking for a blob directory would not do: its location is not in the file.

**Cost.** A compressed or encrypted file without blobs now needs that option too.

**Test.** `test_transfer.py`: `test_transformed_file_is_inspected_for_blobs`.

**Remainder.** The first fix checked one byte, so the prefix `compressed:` passed for a pickle. Import now requires
that both pickles of a record parse, which also refuses a file with a corrupt record. The test is
`test_prefix_that_starts_like_a_pickle_is_refused`.
