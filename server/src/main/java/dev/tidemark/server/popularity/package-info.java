/**
 * Keeps the objects that many clients read current in their caches (I8). Everything here is a hint:
 * a lost report, announcement or push costs a miss. journal/popular-objects.md has the reasons.
 *
 * <pre>
 * reports --&gt; LastReaders --&gt; ReaderClusters --&gt; ReaderGroup --&gt; Ranking
 *                                                                  |
 * client &lt;-- announcements, pushes -- Subscription &lt;-- PushFeed &lt;--+
 * </pre>
 */
package dev.tidemark.server.popularity;
