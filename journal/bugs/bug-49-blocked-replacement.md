# Bug 49: a failed member could not be replaced

**Found by** an independent model-written test of replication.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `member replace` of a former primary with a hung disk always failed | It cannot save the new term, so it believes that it leads, and its drain attempted a transfer | A drain attempts none if another voter serves as the primary | `MemberCommandsTest` |
| A replacement at the dead member's IP address lost its primary many times a second | Each connection for the dead member displaced the real one | A hello names the member that was dialed, and any other refuses it | `PeerNetworkTest.connectionForAnotherMember…` |

**Cost.** The hello has an optional last field, which 0.2 ignores and does not send.
