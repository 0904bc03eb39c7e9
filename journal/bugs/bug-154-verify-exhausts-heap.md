# Bug 154: `verify` exhausted every server's heap at a long reference list

- **Found by** an independent model-written test of the core.
- **Symptom.** With `-Xmx256m` and one object of 28 million references, `tidemark verify` ended all three servers.
- **Cause.** `RangeVerifier` decoded the list into an array of eight times the object's size.
- **Fix.** It streams the list, as a vote does.
- **Unchanged.** The `backup` process decodes such a list into an array, and so does the handover of a map's node.
- **Cost.** One more pass over each list.
- **Test.** `VerifyRangeTest.longReferenceListDoesNotExhaustTheServersHeap` fails without the fix.
