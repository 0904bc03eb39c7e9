# Bug 1270: a rolled-back voter waited for a removed holder of its marker

- **Found by:** a model's run of simulation seed 189, after an unrelated change had redrawn the seeds.
- **Symptom:** No primary, although every voter was up. Nothing was lost.
- **Cause:** A voter's disk was rolled back to a shutdown at which it had deposited its marker, and the holder had been removed since. The voter ignores Raft until the holder answers or a primary has reached it.
  The other voters rebooted meanwhile, and so needed its vote.
- **Fix:** The wait also ends when a peer's hello has a newer committed membership without the holder. The voter is then unverified, as after any refusal of the holder.
- **Cost:** One check for each hello that such a voter receives while it waits.
- **Test:** `MarkerDepositTest.diskThatIsRolledBackToItsDepositDoesNotWaitForARemovedHolder`.
