# Journal

One file for each design decision: the problem, every option with its numbers, and what failed. An entry describes the code of its
time; [the manual](../README.md#documentation) describes today's. [bugs/](bugs) has one file for each bug, by number.

## Consistency

- [Ordering loads against invalidations, and verifying a returning cache](load-ordering.md)
- [Identifiers, isolation and old versions](identifiers-and-snapshots.md)
- [Leases, outcomes and retention without clocks](barriers-and-outcomes.md)
- [Change log and summaries](change-log.md)
- [The commit record](commit-record.md)
- [Undo](undo.md)
- [Checking every load at 800,000 loads a second](checker.md)
- [Cluster identity](cluster-identity.md)
- [The identity of a cache directory](cache-identity.md)
- [Recovery in place](recovery-in-place.md)
- [Sites and replica lag](sites.md)
- [Keeping OIDs within a restore's margin](oid-margin.md)
- [Commit times and wrong clocks](commit-times.md)
- [Reference checks](reference-checks.md)
- [One primary, and clients on every server](topology.md)
- [Assumptions and defaults](assumptions.md)

## Commits

- [The commit pipeline](commit-pipeline.md)
- [Admitting commits by apply time, fairly](commit-admission.md)
- [What an edit waits for beside a job](job-latency.md)
- [Votes that are ahead of the primary](early-votes.md)
- [The spool and one pool of heap for commits](commit-spool.md)
- [Admitting commits by memory](commit-memory.md) (superseded by the spool)
- [Validating keys](key-validation.md)
- [Reservations](reservations.md)
- [Reservations for plain retries](plain-retries.md)
- [Two round trips for each update of a hot object](hot-node.md)
- [Overload control](overload-control.md)
- [Vote renewal](vote-renewal.md)
- [Serving on a saturated event loop](overload.md)
- [A limit on the fences](fence-limit.md)

## Client and transport

- [The client cache](client-cache.md)
- [The caller reads its own reply](caller-reads.md)
- [Fewer dependent misses](fewer-misses.md)
- [Popular objects: reports, rankings, pushes and preloads](popular-objects.md)
- [The CPU time of invalidations, installs and preloads](cache-cpu.md)
- [Choosing and leaving a server](server-choice.md)
- [The return of all clients after an outage](restart-storm.md)
- [Compression at the client](compression.md)
- [Transport and TLS](transport.md)
- [Access rights and revocation](access-rights.md)
- [Streams with credit](streams.md)
- [The server's side of the request path](server-request-path.md)
- [Shorter paths for a miss and a commit](short-paths.md)
- [CPU scheduling near the limit](cpu-scheduling.md)
- [What sets the render p99](scheduling.md)
- [Why a virtual thread runs its session inside an upcall](pinned-callers.md)
- [Timeouts measure silence](timeouts-measure-silence.md)

## Maps, indexes and typed objects

- [The sorted map](sorted-map.md)
- [Map operations](map-operations.md)
- [Sorted runs for multi-valued indexes](sorted-runs.md)
- [Reading maps in one round trip](map-queries.md)
- [Joins: one round trip for a page](joins.md)
- [Page tokens, unions and intersections](combined-queries.md)
- [Wide prefixes and counts under a filter](wide-queries.md)
- [Jobs and subscriptions](jobs-and-subscriptions.md)
- [The Spring Boot starter](spring.md)
- [Counts in constant time](counts.md)
- [The CPU time of typed reads and edits](publishing-cpu.md)
- [Declared indexes](declared-indexes.md)
- [Index definitions as stored data](stored-index-definitions.md)
- [Bulk builds and loads](bulk-builds.md)
- [Membership as a flag in the store](protected-objects.md)
- [Typed objects](typed-objects.md)
- [Exact values](exact-values.md)
- [Word rules](word-rules.md)
- [Unknown fields: refusing instead of guessing](unknown-fields.md)
- [Migrating data that lacks its types](type-migration.md)
- [When a declaration matches a stored index](declaration-matching.md)
- [Search keys beside the words](search-keys.md)
- [Correcting old values in a subscription's target](subscription-corrections.md)
- [Work bounded by bytes, and work that ends](work-bounded-by-bytes.md)

## Storage

- [Server memory, and index checkpoints that follow the changes](server-memory.md)
- [Apply in stages](apply-stages.md)
- [Object store](object-store.md)
- [Blobs](blobs.md)
- [Garbage collection](garbage-collection.md)
- [A day of history on twice the data](disk-use.md)
- [Patches and the node cache](patches.md)
- [Paced merges, smaller deltas and short locks in the store](paced-merges.md)
- [Reading and updating trees in parallel](node-prefetch.md)
- [Deleted files, and a page cache that lies](lost-files.md)
- [Telling a damaged last log record from a torn write](torn-writes.md)
- [Periods of slow commits](disk-stalls.md)
- [A full disk recovers, and history yields last](full-disk-recovery.md)

## Replication

- [Protocol versions and format levels](versions.md)
- [The replicated log](replicated-log.md)
- [Deltas in the replicated log](log-deltas.md)
- [Rejoining with an empty, old or damaged disk](rejoin.md)
- [Reboots beside a dead voter](reboots-beside-dead-voter.md)
- [Cluster kinds and membership changes](membership.md)
- [Members that are alive but sick](sick-members.md)
- [Store copy, repair and member changes](store-copy.md)
- [Copying a store by ranges of OIDs](logical-copy.md), which replaces its transfer of files
- [Log retention by free space, and jobs that yield](log-retention.md)

## Operations and ZODB

- [One bulk scan for verify, scrubbing and export](bulk-scan.md)
- [Importing the nodes of maps](importing-nodes.md)
- [The server process and its launcher](server-process.md)
- [Finding out why a page is slow](diagnosis.md)
- [Backup and export](backup.md)
- [Backups of 1.5 TB, on another site](backup-storage.md)
- [Backups that restore, and imports that are never half served](archive-integrity.md)
- [ZODB on Tidemark](zodb.md)
- [ZODB reads from shared memory](zodb-shared-memory.md)
- [Blobs, undo, pack and copies for ZODB](zodb-features.md)
- [ZODB under forks, signals and restarts](zodb-failures.md)
- [A generic test of ZODB's history reads](zodb-history-reads.md)
- [Keeping the user, description and extension of ZODB's revisions](zodb-details.md)
- [What a backup's success proves](backup-evidence.md)
- [Access: unknown means refuse](access-unknown-means-refuse.md)
- [Logged votes](logged-votes.md)
- [Keeping ZODB's blobs and details apart from OIDs that others choose](zodb-oid-gaps.md)

## Measurements

- [Baseline](baseline.md)
- [The figures of release 0.1](figures-0.1.md)
- [What limits the score](speed.md)
- [Speed candidates, each by itself](candidates.md)
- [Scale, tails and idle latency](scale.md)
- [Long runs, restarts and small machines](steady-state.md)
- [An hour of publishing](endurance.md)
- [The publisher's counts on one machine, with release 0.4](fleet-on-one-machine.md)
- [A fleet of separate hosts](separate-hosts.md)
- [The three load failures, run at full size](failure-scenarios.md)
- [The publishing benchmark](publishing-benchmark.md)
- [Measuring release 0.4: cold, delayed, and against PostgreSQL](figures-0.4.md)
- [What the bug fixes of release 0.5 cost](cost-of-fixes-0.5.md)
- [Measuring flow control](flow-control-measurements.md)
- [Each feature on a small and a large input](feature-times.md)
- [Comparing with Valkey, PostgreSQL and ZEO](peers.md)
- [Where the main job's time goes](time-table.md)
- [The speed of release 0.5, before and after](speed-0.5.md)
- [Long runs of release 0.5: the stalls, the deltas and the overload](long-runs-0.5.md)
- [The final figures of release 0.5, and where the time goes](final-figures-0.5.md)
- [Figures of earlier code](earlier-figures.md)
- [The hard cases on separate machines, with release 0.5](separate-machines-0.5.md)

## Testing and the build

- [The real store in the simulation](simulated-store.md)
- [Modules and packages](layout.md)
- [Running the tests concurrently](test-scheduling.md)
- [Deterministic simulation](simulation.md)
- [The real log in the simulation](simulated-replication.md)
- [Fault testing](fault-testing.md)
- [Defects of earlier systems, as tests](bug-scenarios.md)
- [Independent check of the promises](promise-check.md)
- [Review of the finished system](review.md)
- [Unplanned leader changes in the replication tests](leader-changes-in-tests.md)
- [A test's set-up assumed that the leader stays](intermittent-membership-setup.md)
- [Two tests waited for a server that had probably exited](intermittent-port-conflicts.md)
- [Three intermittent test failures](intermittent-socket-tests.md)
- [A first build failed on a missing `.part` file](parallel-maven-downloads.md)
- [Contradictions in the manual, and promises that it had dropped](manual-contradictions.md)
- [The generic tests, on release 0.4](generic-tests.md)
- [A search for intermittent tests before release 0.5](intermittent-tests-0.5.md)
- [Review of the checks that were changed after they had failed](changed-checks.md)
- [The last check of release 0.5](last-check-0.5.md)
