# A limit on the fences

## Problem

Each outcome query logs a fence, which stays in the replicated state until the commit floor passes its ID's `baseTid`. That takes five minutes and one later commit. So the fences had no bound
in three cases: a high rate of queries, a database without commits, and an ID whose `baseTid` no commit reaches. Every server copies the set at each tick, and writes it into each checkpoint.

## Options

Any bounded state must refuse more IDs than were queried, or refuse queries.

| Option | Verdict |
|---|---|
| Apply raises the floor when the set is full | If the fences have the last TID as their `baseTid`, the floor passes every client's watermark, and nothing can ever commit again. An earlier draft made no progress in simulation seed 786; that draft is lost, so this cause is an inference |
| The primary then logs a new epoch, to advance the TID | Epochs have no bound either, and a new one discards a commit that is being staged |
| One fence for each client, at its highest sequence | It ends that client's other commits, and clients have no bound |
| A Bloom filter | A new format, and a full filter refuses every commit |
| **The primary raises the floor in its tick, and refuses queries at a limit** | Chosen. It needs no new format, so it also works beside release 0.4 |

## Design

- Above 16,384 fences, the next tick raises the floor to drop the oldest. It stops at the last TID and at the oldest open vote. A vote below the floor gets `NOT_SAVED`, and is repeated with a new ID.
- At 32,768, a query that needs a fence gets `OVERLOADED`, which clients of 0.4 and 0.5 retry. A query of an ID that is already fenced, or below the floor, needs none.
- An ID with a `baseTid` that this history has not issued gets "unknown" and no fence. It used to get "not saved", which this cluster cannot know of another history.

## What remains

After 32,768 distinct queries without any commit in between, further ones are refused until a commit succeeds. Their clients report an unknown outcome, which `resolveCommit` answers later
([bug 1424](bugs/bug-1424-idle-database-refuses-outcome-queries.md)).

## Tests

`FenceLimitTest`. Three of its four cases fail without the change; the fourth guards granted votes against it.
