package dev.tidemark.server.session;

import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.server.session.read.PartSender;

/**
 * A batch of invalidations that is sent in parts. It does not refer to the records, so a client
 * that is slow to take them keeps none in memory.
 *
 * @param header the batch without its records
 */
record LargeBatch(Invalidations header, int recordBytes, PartSender.Source source) {}
