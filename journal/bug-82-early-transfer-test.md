# Bug 82: tests transferred the leadership to an unverified follower

- **Found by** an independent model-written test that repeated the suite on a busy host: 4 failures in 969 runs.
- **Cause.** `ReplicatedLogContract.transfersLeadershipAndIgnoresAppendsOfFormerLeader` and `LeadershipTransferTest` waited until the follower had
  applied the entries. That can precede its verification, and the leader then rightly refuses the transfer.
- **Fix.** They wait until the leader knows every voter to be current.
- **Cost.** None; the product is unchanged.
