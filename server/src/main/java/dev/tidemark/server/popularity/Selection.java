package dev.tidemark.server.popularity;

/**
 * The tiers in {@code tierMask} of one group's ranking.
 *
 * @param preloadBytes what preloading all their objects costs, in the unit of a report
 */
record Selection(int groupIndex, Ranking ranking, long tierMask, long preloadBytes) {
  boolean containsObject(long oid) {
    return (ranking.findTierBit(oid) & tierMask) != 0;
  }
}
