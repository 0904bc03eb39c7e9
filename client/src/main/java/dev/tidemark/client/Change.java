package dev.tidemark.client;

/** One commit's TID and its created, changed and deleted OIDs, in ascending order. */
public record Change(long tid, long[] oids) {}
