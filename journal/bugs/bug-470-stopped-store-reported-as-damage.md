# Bug 470: a stopped store was reported as a damaged record

**Found by** seed 2004953 of the simulation, the only one of 5,000.

**Symptom.** A fetch met a damaged run, whose intact copy the server could not store because its disk had just failed. The client got `DAMAGED_RECORD`, which it does not retry,
and for which the manual advises replacing the object.

**Fix.** A stopped store has an exception of its own, and a load answers it with `UNAVAILABLE`. Votes and audits that meet it in the moment before the server exits still report damage.

**Test.** `StoppedStoreTest`. The seed fails without the change, and passes with it.
