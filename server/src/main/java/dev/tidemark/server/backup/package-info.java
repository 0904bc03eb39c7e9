/** The server's side of backups: exports of its files, and the age of the last backup. */
package dev.tidemark.server.backup;
