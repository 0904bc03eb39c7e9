package dev.tidemark.examples.publisher;

import dev.tidemark.objects.Ref;
import java.time.Instant;

public record Article(
    String slug,
    String section,
    Ref<Author> author,
    Instant publishedAt,
    String title,
    String body,
    int revision) {}
