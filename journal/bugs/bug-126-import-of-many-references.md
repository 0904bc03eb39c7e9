# Bug 126: an object with over 4 million references could not be imported

- **Found by** an independent model-written test of the operator's commands.
- **Symptom.** The import exited with 4 after it had written the other objects, and left the target out of service.
- **Cause.** The source had added the references in two commits. The import adds all in one, above the limit of a commit.
- **Fix.** A commit of an import lists no added references. That list only detects dangling references, which an import allows, and
  concurrent deletes, which its marker excludes.
- **Test.** `TransferTest.importsAnObjectWithMoreReferencesThanOneCommitMayAdd`.
- **Cost.** None.
