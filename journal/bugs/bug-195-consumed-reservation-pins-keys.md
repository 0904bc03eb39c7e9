# Bug 195: a consumed reservation pinned the primary's recent keys for the rest of its term

- **Found by** a model's reading of `Votes.refuseBlockedVotes`. Only a unit test reproduces it: a client votes after its grant, so it takes a
  delayed `Reserve` that replaces the granted reservation.
- **Symptom.** `RecentKeys` stays at its larger, pinned capacity. That is within its budget, and no answer changes.
- **Cause.** A vote consumes a reservation that still waits, and refuses other votes before it replaces that reservation's locks. If that granted
  the locks, the reservation took a pin that nothing released.
- **Fix.** A consumed reservation ignores the grant of its locks. It has no cost.
- **Test.** `ReservationsTest.reservationThatIsConsumedWhileItWaitsPinsNoKeys`.
