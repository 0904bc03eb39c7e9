/** The access policy: grants of collections, and revoked certificates. */
package dev.tidemark.server.access;
