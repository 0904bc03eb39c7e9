# Bug 864: a client with one address never reconnected after a one-way stall

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** A proxy stopped forwarding a client's bytes while other clients committed. Every call threw for an hour.
- **Cause:** Without another server, and during every catch-up, each invalidation counted as progress, although no ping was answered.
- **Fix:** Only an answer proves that the client's bytes arrive. After 1 s without a pong the client sends a request for credit, which the server's
  transport answers ahead of any backlog, also in release 0.4. After 10 s without either answer it reconnects. Ticks in which only a part of a
  message arrives do not count, because on a slow link the answer waits for the frames in flight.
- **Not chosen:** A timeout on pongs alone, which ends every long catch-up; and telling a backlog from live batches by their size, which
  fails at a high commit rate.
- **Cost:** A request for credit after 1 s without a pong. A healthy client sends nothing more.
- **Tests:** `LeaseTest.invalidationsDoNotHoldAConnectionOnWhichNothingReachesTheServer`, and the stalls of `SlowTransfersTest`. The original
  case reads again after 10.1 s.
