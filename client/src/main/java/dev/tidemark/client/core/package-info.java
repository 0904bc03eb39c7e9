/**
 * The client without threads, clocks or I/O of its own. {@link dev.tidemark.client.core.ClientCore}
 * is the entry point. Its public types serve the blocking API and the simulation, and are not part
 * of the application API.
 */
package dev.tidemark.client.core;
