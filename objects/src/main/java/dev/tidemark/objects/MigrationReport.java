package dev.tidemark.objects;

import java.util.List;

/**
 * The result of {@link ObjectDatabase#migrateTypes}.
 *
 * @param rewrittenCount the number of objects and map entries that this call stored with types
 * @param failureCount the number that it could not read or write; 0 if nothing remains to be done
 * @param failures the locations and reasons of the first 100 of those
 */
public record MigrationReport(long rewrittenCount, long failureCount, List<String> failures) {}
