/** Where a backup is stored, in a directory or on S3, and its encryption. */
package dev.tidemark.operations.repository;
