# Bugs 842 and 843: requests that wait for locks filled the spool

- **Found by** independent model-written tests of the limits, with `-Xmx1g`.
- **How they showed.** With 600 votes waiting for one long transaction, an idle server refused unrelated commits with `QUEUE_TIMEOUT` (842). With 540
  threads that each reserved 6,000 objects, all commits fell to 1 to 3% of their rates (843).
- **Cause.** Waiters could take the spool's whole heap. Every other request then needed a file or was shed. A reservation that did not fit was
  refused only after it had been written to a file and decoded, and was resent within 100 ms.
- **Fix.** `WaiterBudget` gives waiters three eighths of the spool's heap, and those of one holder half of what is free. A further waiter gets
  `OVERLOADED`, with a delay that grows by 5 ms for each refusal, up to 2 s. Clients of 0.4 follow that delay too.
- **Rejected without a trial.** Moving waiters to files, or not counting them as congestion, helps only the primary: a standby keeps each forwarded request, and does not know why it waits.
- **Result,** one run each. Case 842 saved all 57 unrelated commits, and no waiter failed. Case 843 kept 87% of its contended and 89% of its unrelated commits.
- **Cost.** A refused waiter loses its position, may return up to 2 s after the lock is free, and gives up after `unavailableTimeout`. With 1 GiB of heap that affects those beyond about 170
  votes of 11 KB for one object.
- **Not covered.** Granted votes and reservations, and the buffers of uploads, are outside this budget.
- **Tests.** `LockWaiterBudgetTest`. `CommitQueueTest.smallVotesOfManyClientsAreShedInsteadOfFillingFiles` had asserted bug 842, with waiters for a
  reservation. It now makes the same assertions with a backlog for the log.
