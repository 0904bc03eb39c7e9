package dev.tidemark.server.session;

/**
 * A client's activity per second, over the last 5 to 10 s of its connection.
 *
 * @param reads requests for objects or entries
 * @param receivedBytes what the server received from the client
 */
public record ClientRates(
    double reads, double commits, double conflicts, double receivedBytes, double sentBytes) {}
