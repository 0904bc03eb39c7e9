# Bug 33: repair gave up although the peers had the record

**Found by** independent model-written tests of storage and of client histories. Beside large commits, a load failed or the primary
exited. A map handover never repaired a node, and a record of 40 MiB never arrived over 200 Mbit/s.

**Cause.** The request named the reader's snapshot, which a peer refused until it had applied it. Every refusal counted as a missing
copy. One second was the timeout for a reply of any size.

**Fix.** A `RepairRequest` names the range of TIDs in which the index shows no write, so the peer needs only the version's own commit.
A late or silent peer is asked again for 10 s. A large record gets its own connection and a timeout for 512 KiB/s.

**Rejected.** Asking at the version's own TID fails below the peer's horizon. A timeout for each load would let one damaged object
occupy every load thread while a peer is down, so `PeerOutages` counts from the peer's first failure.

**Cost.** The first load of a record that only a stopped peer has takes 10 s to fail. The request has a third field, which 0.2 ignores.

**Test.** `PeerRepairTest`.
