package dev.tidemark.newsroom;

import dev.tidemark.objects.IndexedCollection;
import dev.tidemark.spring.TidemarkTransactions;
import java.time.Instant;
import java.util.List;
import org.springframework.http.HttpStatus;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.ResponseStatus;
import org.springframework.web.bind.annotation.RestController;

/** Writes only the collection {@code comments}, so it works under a grant of that one. */
@RestController
@RequestMapping("/articles/{slug}/comments")
public class CommentController {
  private static final int MAX_LISTED_COMMENTS = 100;

  private final TidemarkTransactions transactions;
  private final IndexedCollection<Comment> comments;

  CommentController(TidemarkTransactions transactions, IndexedCollection<Comment> comments) {
    this.transactions = transactions;
    this.comments = comments;
  }

  @PostMapping
  @ResponseStatus(HttpStatus.CREATED)
  @Transactional(label = "comment")
  public void postComment(@PathVariable String slug, @RequestBody String text) {
    comments.insert(transactions.getTransaction(), new Comment(slug, Instant.now(), text));
  }

  @GetMapping
  @Transactional(readOnly = true)
  public List<Comment> listLatestComments(@PathVariable String slug) {
    return comments
        .select(transactions.getSnapshot(), Comment.BY_ARTICLE)
        .equalTo(slug)
        .descending()
        .limit(MAX_LISTED_COMMENTS)
        .listValues();
  }
}
