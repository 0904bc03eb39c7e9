package dev.tidemark.newsroom;

import dev.tidemark.objects.IndexedCollection;
import dev.tidemark.objects.ObjectDatabase;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.web.bind.annotation.DeleteMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;

/** Changes many articles. After a failure, repeat the request on any web server. */
@RestController
public class JobController {
  private static final Logger LOG = LoggerFactory.getLogger(JobController.class);

  private final ObjectDatabase database;
  private final IndexedCollection<Article> articles;

  JobController(ObjectDatabase database, IndexedCollection<Article> articles) {
    this.database = database;
    this.articles = articles;
  }

  /** Each title gets the suffix once, however often the job {@code name} is requested. */
  @PutMapping("/title-suffixes/{name}")
  public long appendToTitles(@PathVariable String name, @RequestBody String suffix) {
    return articles.updateAll(
        "suffix " + name,
        article -> article.withTitle(article.title() + suffix),
        progress -> LOG.info("Appending a suffix: {}", progress));
  }

  @DeleteMapping("/sections/{section}")
  public long deleteSection(@PathVariable String section) {
    return database
        .read(snapshot -> articles.select(snapshot, Article.BY_SECTION).equalTo(section))
        .deleteAll(progress -> LOG.info("Deleting a section: {}", progress));
  }
}
