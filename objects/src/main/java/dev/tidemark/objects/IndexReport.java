package dev.tidemark.objects;

import java.util.List;

/**
 * The result of comparing a collection's indexes with its members.
 *
 * @param violations the first 100 differences; empty if there is none
 */
public record IndexReport(long memberCount, long entryCount, List<String> violations) {}
