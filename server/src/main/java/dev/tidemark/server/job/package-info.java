/** What the long jobs of a running server share, such as store copies, backups and scrubbing. */
package dev.tidemark.server.job;
