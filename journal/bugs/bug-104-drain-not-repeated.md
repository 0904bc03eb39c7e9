# Bug 104: `member replace` of the primary failed while its successor lagged

- **Found by** an independent model-written audit of the tests.
- **Symptom.** The command exited with 3 at once, despite `--wait`. `remove` and `drain` share the code.
- **Cause.** The primary refuses a transfer to a voter that is catching up. `drainMember` tolerated that for every request but the first.
- **Fix.** After an `UNAVAILABLE` answer to the first request, the command continues if the server is the primary or is draining, and repeats the request until `--wait` expires.
- **Rejected.** Ignoring every such answer would report an unreachable server as drained.
- **Cost.** One status request after a failure. A server that never answers costs `--timeout` once more.
- **Test.** `MemberChangeTest.drainRepeatsARefusedTransferButFailsForAnUnreachableServer`, which injects the refusal in the command.
