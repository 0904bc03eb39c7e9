# Bug 199: a primary refilled a restored machine's log without fencing it

- **Found by:** an independent model-written test of the fixes of bugs [59](bug-59-restored-memory.md) and 186.
- **Symptom:** A voter was restored with its disk marker, and caught up in part. The primary then failed, and the other two elected one with
  about 520 of 1,010 saved objects. In another run, a paused former primary resumed its term with the restored voter, and served 10 of 15.
- **Cause:** Only a vote request's unanimous index was checked. An append refilled the log past that index, which removed the evidence.
- **Fix:** A voter also checks each append's unanimous index, against the end that its log had before that append. It checks again after the append, which may
  contain its promotion. The rules of elections and commits are unchanged; the voter takes the existing step to unverified.
- **Check:** With the check turned into an error, 10 of 1,209 simulated runs raised it. Without the fault that returns a server to its
  former machine and disk, none of 8,000 did.
- **Failed attempt:** The first fix exempted a process that started after `trust-disk` for its lifetime, and a second test lost commits that way.
  The exemption now ends with the next committed term, like the others.
- **Not covered:** A former read replica escapes
  if it passes the unanimous index by a store copy, or by the append that also holds a later membership.
- **Cost:** One comparison for each append. No format changes.
- **Tests:** `DiskFenceTest.leaderFencesRestoredMachineBeforeItCatchesUp`, `leaderFencesTrustedProcessAfterItsOverrideHasEnded` and `leaderFencesMachineThatIsRestoredToBeforeItsPromotion`.
