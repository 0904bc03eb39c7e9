# Bug 68: a dangling reference cannot move to another key of a map

**Found by** an independent model-written test of references, in which such a commit got `DANGLING_REFERENCE`.

**Cause.** The primary looked for the reference only in the stored entry of the written key.

**Fix.** `DanglingReferences` counts the references of all written objects and entries together, including removed entries.
It first omitted the entries that a `clear` or `delete` removes, which an independent model-written test of clients found. Those count too.

**Cost.** A commit that names an absent target reads the stored entry of each of its keys. If it would be refused
otherwise, it also reads the leaves of its cleared and deleted maps, until each moved reference is found.

**Test.** `CommitAdmissionTest.danglingReferenceMayMoveToAnotherKeyButNotMultiply` and `danglingReferenceMayMoveOutOfARemovedMapButNotMultiply`.
