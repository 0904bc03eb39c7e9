package dev.tidemark.benchmark.publishing;

import dev.tidemark.objects.Ref;
import java.time.Instant;

record Article(
    String slug,
    String section,
    Ref<Author> author,
    Instant publishedAt,
    String title,
    String body,
    int revision) {}
