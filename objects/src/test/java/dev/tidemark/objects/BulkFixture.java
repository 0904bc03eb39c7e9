package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.objects.CollectionAdmin.IndexStatus;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Members with one index of each kind, for the tests of bulk loads and builds. */
final class BulkFixture {
  record Story(String slug, int section, String body) {}

  static final Index<Story, String, Integer> BY_SLUG =
      Index.declareUnique("bySlug", Story.class, String.class, Story::slug)
          .including(int.class, Story::section);
  static final Index<Story, Integer, Void> BY_SECTION =
      Index.declareNonUnique("bySection", Story.class, int.class, Story::section);
  static final Index<Story, String, Void> BY_WORD =
      Index.declareMultiValued(
          "byWord", Story.class, String.class, story -> Words.splitText(story.body()));
  static final List<Index<Story, ?, ?>> INDEXES = List.of(BY_SLUG, BY_SECTION, BY_WORD);

  private BulkFixture() {}

  /** Each story has three words. Slugs do not ascend with {@code number}. */
  static Story createStory(int number) {
    return new Story(
        Integer.toHexString(Integer.reverse(number)),
        number % 7,
        "all a%s b%s".formatted(Math.floorMod(number, 10), Math.floorMod(number, 101)));
  }

  static Stream<Story> streamStories(int count) {
    return IntStream.range(0, count).mapToObj(BulkFixture::createStory);
  }

  static void assertIndexesMatch(IndexedCollection<Story> stories, long memberCount) {
    assertThat(stories.admin.checkIndexes())
        .isEqualTo(new IndexReport(memberCount, 5 * memberCount, List.of()));
    assertThat(stories.admin.listIndexes()).extracting(IndexStatus::state).containsOnly("COMPLETE");
  }
}
