# Reservations for plain retries

## Problem

`run` reserves after a conflict, but an application that retries with `begin` and `commit` got nothing. That includes
Spring's `@Transactional` under a retry library, and every ZODB application whose conflict cannot be merged. An attempt of
length T needs about exp(rate × T) tries, and the retries take the CPUs, which lengthens T. On 32 cores, `vandel` at 4x with
334,000 objects needed 69 attempts for a re-index, and 26% failed after 10 s. The p99 of renders, edits and re-indexes was
165, 208 and 9,921 ms (one run).

A reservation helps only if it precedes the snapshot. So the client must decide at `begin`, or earlier, whether the
transaction is a retry, and a wrong guess makes an unrelated transaction hold locks.

## Options

| Option | Result |
|---|---|
| A thread's `begin` within 100 ms of its conflict reserves | Prototype: 8, 20 and 168 ms, with 2.0 attempts. But after every conflict that is not retried, the thread's next transaction waits for locks and holds them. It misses longer backoffs and other threads |
| Reserve at the first matching read, and advance the snapshot | Not built. The application may have seen the snapshot's TID, and every render reads the popular nodes too |
| Reserve at the first matching write | Not built. Whoever waits for the grant has already read stale versions |
| Every failing vote reserves for a retry | Not built. The locks are held during the backoff, and in vain without a retry |
| **Require two conflicts with the same writes, and then use one of two triggers** | Chosen. It costs one more attempt than `run` |

The second conflict is the evidence that the application retries. The trigger depends on what the two attempts showed:

- **One thread.** Its next `begin` reserves, if the top 32 frames of the call stack equal those of the second attempt's. The stack is
  read only by a thread with a conflict in the last 10 s. A transaction between two attempts, such as one that logs the failure, has another stack.
  If one with the same stack came between them, the caller is no retry loop but, for example, a servlet filter that begins every request's transaction.
- **Different threads, or the agent,** whose transaction begins only at the worker's vote. No `begin` can be identified, so
  the failing vote reserves, and the client gives the reservation to the next vote with the same writes. No transaction
  holds it meanwhile. This needs 8 written objects, since unrelated small transactions often write the same hot object.
  It also needs a backoff below 100 ms. A Java client measures it on its clock. A worker tells the agent the age of its transaction, since TIDs do not
  show a backoff during which nothing was committed ([bug 1192](bugs/bug-1192-idle-period-counts-as-attempt.md)).

One wrong guess remains: a loop that gives up after exactly two conflicts, and then begins another transaction from the same
call stack. So do two successive requests behind a servlet filter that conflict on the same objects. That `begin` waits for the grant. The
transaction releases the locks once it has made more accesses to other objects than to those of the last attempt, or after 100 ms
without any access. In both triggers the wait for the grant ([bug 1193](bugs/bug-1193-unbounded-wait-in-begin.md)) and the locks each
last at most twice the last attempt plus 100 ms. The wait [grows after each timeout](bugs/bug-1262-retry-never-passes-a-long-queue.md). An attempt that outlasts its locks ends
the sequence; otherwise a test that forces a conflict in each iteration would double its wait each time.

## Results

[`experiments/plain-retries`](../experiments/plain-retries/README.md), on four cores of a busy host, one run each: a standalone server, 20 clients,
20,000 objects, 0.4x. Only the counts are comparable, since the first run had 7 cores of steal time.

| | Re-index attempts, mean; most | Votes that conflicted | Failed transactions |
|---|---|---|---|
| Before (c92ded15) | 42; 65 | 75% | 142 |
| After | 2.3; 3 | 9.3% | 0 |
| After, each retry on another thread | 2.4; 3 | 11% | 0 |

On 32 quiet cores, with three servers, 334,000 objects and 4x, one run each, all checked. The first two ran on one host, and the others on another, with a longer warm-up.

| Commit | p99 of render / edit / re-index, ms | Re-index attempts | Failed transactions |
|---|---|---|---|
| Before (c92ded15) | 933 / 869 / 10,019 | 38 | 4,773 |
| After, with deltas in the log | 16 / 48 / 7,897 | 4.1 | 4 |
| After, without those deltas (ecb90e44) | 9.7 / 100 / 1,197 | 2.9 | 1 |
| After, with them (bd9f2bba) | 9.0 / 35 / 2,339 | 3.1 | 0 |
| The same with `run` instead of plain retries | 9.4 / 46 / 2,716 | 2.1 | 48 |

Retries no longer took other transactions down, but the re-index p99 missed the aim of 250 ms, also with `run`.

## Shortening the hold

By calculation, two re-indexes of 256 nodes among these objects share 2.8 on average, so about nine pairs in ten are serial. At 48 a second the queue saturates with a hold of 21 ms.
Temporary code on the primary timed each reservation of 64 or more locks: from the grant until its vote arrives, which includes the previous commit's replication, and from then until the vote is decoded.

32 cores, `--objects 334000 --scale 4 --warm-up 25 --duration 20`, one run each, all checked. The last two rows ran on another host than the others.

| Code | Grant to vote; decoding, mean ms | Re-index p50 / p99 | Attempts | Render; edit p99 | Failed | KB | Steal time |
|---|---|---|---|---|---|---|---|
| bc565ad8's rules | 23.6; 5.4 | 649 / 9,716 | 12.3 | 61; 107 | 122 | 9.2 | 0.6 |
| A wait that grows (bug 1262) | 16.3; 5.3 | 166 / 2,024 | 3.5 | 17; 41 | 0 | 8.9 | 0.9 |
| Also no deltas for a reserved vote of over four writes | 16.4; 0.9 | 104 / 734 | 3.2 | 19; 42 | 0 | 12.7 | 0.3 |
| The same with the [larger overtake limit](reservations.md#re-indexes-that-overlap); does not count | 20.5; 1.0 | 232 / 2,583 | 3.6 | 25; 49 | 0 | 13.0 | 1.6 |
| **Also six event loops for each server instead of three** | 10.6; 0.7 | 47 / **162** | 2.9 | 5.9; 17 | 0 | 12.3 | 0.05 |
| The same with the larger overtake limit | 10.7; 0.7 | 45 / 187 | 2.9 | 6.6; 17 | 0 | 12.3 | 0.05 |

The primary had encoded a reserved vote's deltas while all its waiters waited. And the servers' loops were up to 76% busy, so each round trip of a holder queued there.
The quieter host may account for a part of the second gain. The overtake limit gains nothing, and is still not in the product.

The product's code (a84e61f2) ran once, with `--duration 30`, and that run does not count: with 2.9 cores of steal time it had a re-index p99 of 10.3 s, 7.8 attempts and 824 failures.

## What remains

- **The queue is still about half utilized,** so a slower host saturates it, and it drains slowly. In every run the re-index p99 was near 10 s during the JVMs' warm-up.
- Logging those votes whole costs 2 to 4 KB a transaction in these runs. Encoding them only while nobody waits was not tried.
- A retry on another thread after a backoff above 100 ms gets no reservation, and neither does a ZODB attempt above 2 s. Zope's
  publisher can sleep for seconds between attempts. The storage would have to tell the agent when a retry begins.
- `PlainRetryTest` and `test_retries.py` cover the rules.
