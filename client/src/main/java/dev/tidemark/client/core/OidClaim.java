package dev.tidemark.client.core;

import java.time.Duration;

/**
 * A logged claim of OIDs.
 *
 * @param previousNextOid the lowest OID that had not been issued before it
 * @param remainingDelay the time after which no other client allocates a claimed OID
 */
public record OidClaim(long previousNextOid, Duration remainingDelay) {}
