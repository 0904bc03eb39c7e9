# Bug 82: tests transferred the leadership to an unverified follower

- **Found by** an independent model-written test that repeated the suite on a busy host: 4 failures in 969 runs.
- **Cause.** `ReplicatedLogContract.transfersLeadershipAndIgnoresAppendsOfFormerLeader` and `LeadershipTransferTest` waited until the follower had
  applied the entries. That can precede its verification, and the leader then rightly refuses the transfer.
- **Fix.** They wait until the leader knows every voter to be current.
- **Cost.** None; the product is unchanged.
- **Independent check.** With 60 ms added to one member's log writes and the wait removed, the contract test failed in 2 of 3 runs with the
  original message; `LeadershipTransferTest` passed. With the wait, both passed in 2 of 2. Both fail if the leader sends no `TimeoutNow`,
  and `LeadershipTransferTest` fails with `Elections.TRANSFER_TIMEOUTS` at 0.
- **Repetition.** Both passed 50 of 50 runs on a busy host.
