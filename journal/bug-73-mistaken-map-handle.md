# Bug 73: one mistaken map handle does permanent damage (open)

**Found by** an independent model-written test of commits.

**Symptom.** After a write with a larger `maxNodeBytes`, an imported map refuses its own handle. So does one whose first write after
the import had the wrong `uncached` flag.

**Cause.** No root stores its node size, and an export omits the root's kind.

**Not attempted.** A fix needs both in the root and in the export, while logs of 0.2 must replay to identical nodes. Verifying a
handover against the largest node size would drop `TreeChecker`'s guarantee that `TreeUpdate` cannot fail in apply.

**Test.** Expected failure: `CommitAdmissionTest.handleWithAnotherNodeSizeIsRefused`.
