/** The checks of a vote: of its form, its conflicts, its references and its cost. */
package dev.tidemark.server.commit.validation;
