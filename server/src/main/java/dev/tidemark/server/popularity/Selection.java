package dev.tidemark.server.popularity;

/** The tiers in {@code tierMask} of one group's ranking. */
record Selection(int groupIndex, Ranking ranking, long tierMask) {
  boolean containsObject(long oid) {
    return (ranking.findTierBit(oid) & tierMask) != 0;
  }
}
