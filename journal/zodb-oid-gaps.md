# Keeping ZODB's blobs and details apart from OIDs that others choose

**Problem.** Blobs and [details](zodb-details.md) take OIDs from the sequence of records. A copy gets its records' OIDs from its source, and so puts
them 2^28 higher. A source that was itself copied had done the same, and created its next objects directly above its own blobs. Those were the OIDs of
the copy's blobs ([bug 1181](bugs/bug-1181-copy-of-an-imported-database.md)). A program that chooses OIDs had no gap at all
([bug 1180](bugs/bug-1180-details-replace-a-record.md)). Since 0.5 most commits have details, so both were regressions.

Only the chosen option was built.

| Option | Verdict |
|---|---|
| A second OID sequence on the servers | It removes all jumps and collisions. But the collector, exports, imports, `verify` and the restore's margin all assume one next OID, and servers of 0.4 need the present design anyway |
| Move a blob when a record needs its OID | Finding the records that link it takes a scan, and a program that counts upwards moves a blob in each commit |
| Details descend from the gap's end | It needs a counter that a resumed import cannot read, and does nothing for blobs, whose chunks the client allocates |
| A random distance | It still collides, rarely, and most distances exceed the servers' limit on claims |
| Claim any distance under the import marker | It would also follow a restored source. It takes the database out of service, and a resumed copy assumes that the marker follows its blobs |
| **A second gap before a database's own records, and a copy that moves its range** | Chosen. No format changes |

- `new_oid` skips the 2^25 OIDs from the first blob's on. A copy's blobs start at about the same OID as its source's, so they end inside that gap.
- A copied record at or above the copy's next OID moves the range to 2^27 above it. One inside the range is refused, as before.
- The distances add up to 2^28 + 2^25 + 2^27 + 2^25, which is 7/8 of the [2^29 that a young database may skip](oid-margin.md).
- The state names only the latest range. The servers refuse to overwrite a blob of an earlier one, but not to delete it, and a source lists its
  own expired blobs as deletions. So a copy drops a deletion that conflicts with a version which no load shows.
- A commit that creates the root or an unallocated OID without a connection, or collides with its details, skips both gaps. It does so only below
  2^28, so it needs no state, and cannot repeat.

**Cost.** One load of the state for each connection of a database with OIDs above 2^28. Other commits make no further request.

**What remains.**

- A chosen OID conflicts if the details of an earlier, ordinary commit have it, as it does with another process's new object.
- A copy that follows a second jump without a scan may wait for the servers' limit, which rises by 200,000 OIDs a second.
- A source whose objects were created by a worker of 0.4 has no second gap.
