/** Configures a client, {@code @Transactional}, health and metrics in Spring Boot 3.5 and 4. */
@NullMarked
package dev.tidemark.spring;

import org.jspecify.annotations.NullMarked;
