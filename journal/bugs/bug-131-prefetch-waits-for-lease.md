# Bug 131: during an outage, each ZODB prefetch delayed the next load's error by 10 s

- **Found by** an independent model-written test of the clients.
- **Symptom.** After three prefetches, a load raised `UnavailableError` after 40 s instead of 10 s.
- **Cause.** The agent began a transaction for each prefetch, which waits for a lease, and it executes a worker's requests in order.
- **Fix.** The agent drops a prefetch while it has no lease. If the lease ends between that check and the begin, that one prefetch still waits.
- **Cost.** A prefetch during a failover is lost, so its objects are loaded one by one.
- **Test.** `test_restarts.py`: `test_prefetch_does_not_wait_during_an_outage`.
