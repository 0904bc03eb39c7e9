# Bug 68: a dangling reference cannot move to another key of a map

**Found by** an independent model-written test of references, in which such a commit got `DANGLING_REFERENCE`.

**Cause.** The primary looked for the reference only in the stored entry of the written key.

**Fix.** `DanglingReferences` counts the references of all written objects and entries together, including removed entries.
The entries that a `clear` removes are not counted.

**Cost.** A commit that names an absent target reads the stored entry of each of its keys.

**Test.** `CommitAdmissionTest.danglingReferenceMayMoveToAnotherKeyButNotMultiply`.
