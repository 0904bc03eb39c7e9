# Bug 59: a machine that is restored with its memory passes as verified (open)

- **Found by:** an independent model-written test, which restored a disk together with its marker.
- **Symptom:** A and B acknowledge a commit while C is down. B returns to an earlier snapshot, A stops, and B and C elect a primary without the commit.
- **Cause:** The marker that detects a rollback is rolled back too.
- **No complete fix exists.** Take a second execution, in which B only pauses at the snapshot, and A stops before any commit. B and C have the
  same disks, memory and messages in both. In the second they are a healthy majority and must elect a primary, so they do in the first.
- **Partial fixes, not implemented.** Only an input from outside the snapshot separates the two. A clock jump does not: a pause causes one too, and
  a clock step on two of three machines would stop commits while the third is down. A hypervisor's generation ID does, but needs a virtual machine to test.
- **Test:** `MembershipRulesTest.serverThatIsRestoredWithItsMarkerElectsNobody`, an expected failure.
