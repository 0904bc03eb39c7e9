# Reboots beside a dead voter

With one of three voters dead, a reboot of a second stops the cluster until an operator acts. Since [markers expire](bugs/bug-51-second-cluster.md#expiring-markers),
so does a stop of a minute. Two designs would help. Neither is built, because each conflicts with something that works today. The conflicts below were found by
reasoning, and not modelled.

## Any three of four voters elect

They are verified once three hold the new term's first entry. A variant of `models/rejoin.pml` was safe with two losses, one reboot, two terms, three candidacies
and two entries (24 million states). Without the condition on verification it was violated. It had no moves, membership changes or recovery.

- **It reopens bug 51.** After `member recover` on one of four, the other three have expired markers and elect each other. They cannot tell that from a power cut
  after which three of four return, which is the case that the rule is for.
- **It would apply during every replacement** of one of three voters, which passes through four.

The first conflict disappears if one elector must have run without an expiry, since `recover` refuses while it answers. That covers a reboot beside a dead voter, and not
the power cut. It needs a state apart from verification, which such an election revokes.

## A clean shutdown deposits the marker with a peer

The server stops its log, and hands the marker to a verified peer, which returns it once.

- **The marker must move, not be copied.** Otherwise X restarts on its own marker and commits with Q while P is cut off. X is then rolled back to its shutdown and
  rebooted, withdraws the deposit, and elects with P. One old disk has lost a commit.
- **Moving it breaks restarts that work today.** With Q dead, X and P are restarted together, as in an upgrade. X's marker is then in a process that has ended. So the deposit must
  be in P's marker, a holder must not deposit its own, and X must be able to wait for P. And if X deposits whenever Q is absent, then after an orderly stop of all three, X and Q
  no longer elect without P. It should deposit only if Q crashed or has been absent for the expiry.
- **Withdraw before the log starts.** The server is then an old machine with a valid marker, which `DiskFence` and the model's moves already cover. A server that became verified
  later could have appended another nonce for itself unchecked.
- **The holder's expiry must void its deposits,** on its Raft thread. It can return them after any time otherwise, since a holder that kept running shows that no recovery took place.
