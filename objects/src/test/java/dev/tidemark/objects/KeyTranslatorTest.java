package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchRuntimeException;

import dev.tidemark.objects.expression.DeclarationMatch;
import dev.tidemark.objects.expression.IndexDefinition;
import dev.tidemark.objects.expression.KeyEvaluator;
import dev.tidemark.objects.expression.StoredFields;
import dev.tidemark.objects.index.MemberEntries;
import dev.tidemark.objects.index.StoredCollection.State;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.objects.text.CaseMapping;
import java.net.URI;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;

/** Compares the keys of each translated function with those that the JVM computes from it. */
class KeyTranslatorTest {
  enum Status {
    DRAFT,
    PUBLISHED;

    boolean isPublic() {
      return this == PUBLISHED;
    }

    static String name(Status status) {
      return status == DRAFT ? "private" : "public";
    }
  }

  record Author(String name, int rank) {}

  record SectionDay(String section, LocalDate date) {
    SectionDay {
      Objects.requireNonNull(section);
    }
  }

  record NestedKey(SectionDay first, long second) {}

  record NormalizedKey(String text) {
    NormalizedKey {
      text = text.strip();
    }
  }

  @StoredType(name = "Page")
  record OldPage(int number) {}

  @StoredType(name = "Page")
  record Page(int number, String title) {
    @Override
    public String title() {
      return title == null ? "a" : title;
    }
  }

  @StoredType(name = "Page")
  record TaggedPage(int number, List<String> tags, List<String> authors) {
    @Override
    public List<String> tags() {
      return tags.isEmpty() ? List.of("a") : tags;
    }

    @Override
    public List<String> authors() {
      return List.copyOf(authors);
    }
  }

  @StoredType(name = "Page")
  record StrippedPage(int number, String title) {
    StrippedPage {
      title = title == null ? "a" : title.strip();
    }

    @Override
    public String title() {
      return title == null ? "a" : title;
    }
  }

  record Byline(Author author) {}

  record Review(Author author, Optional<Byline> editor, Integer stars, List<Byline> bylines) {}

  record Email(String address) {
    @Override
    public String address() {
      return address.toLowerCase(Locale.ROOT);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Email email && address().equals(email.address());
    }

    @Override
    public int hashCode() {
      return address().hashCode();
    }
  }

  @StoredType(name = "Label")
  record OldLabel(int rank) {}

  @StoredType(name = "Label")
  record Label<T, L>(int rank, @StoredField(defaultValue = "a") T section, L tags) {}

  record OldLabeled(OldLabel label) {}

  record Labeled(Label<String, List<String>> label) {}

  record LinkList(List<URI> links) {}

  record Tag(String id, String label) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Tag tag && tag.id.equals(id);
    }

    @Override
    public int hashCode() {
      return id.hashCode();
    }
  }

  record TagPosition(Tag tag, int offset) {}

  record Post(
      String title,
      String text,
      @StoredField(name = "formerNumber") int number,
      long views,
      double score,
      boolean featured,
      Status status,
      Instant time,
      LocalDateTime localTime,
      UUID id,
      Bytes digest,
      Ref<Post> parent,
      SectionDay position,
      Author author,
      Optional<Author> editor,
      String subtitle,
      List<String> tags,
      List<Author> reviewers,
      Map<String, Integer> countByLanguage) {
    Post {
      tags = List.copyOf(tags);
    }

    String createSlug() {
      return normalizeText(title) + "-" + number;
    }
  }

  sealed interface Content {
    String slug();

    String summary();

    default String createKey() {
      return slug().toUpperCase(Locale.ROOT);
    }
  }

  record Story(String slug, String summary) implements Content {}

  record Video(int seconds, String slug) implements Content {
    @Override
    public String summary() {
      return slug;
    }
  }

  private static final String SEPARATOR = String.valueOf(':');
  private static final ObjectCodec CODEC = new ObjectCodec(List.of(Post.class, Content.class));
  private static final List<String> TEXTS =
      List.of("", " ", "Tide", " High Tide ", "a,B, c", "İSTANBUL Straße", "ΟΔΟΣ ΑΣ1Α", "𐐀😀x");
  private static final List<Post> POSTS =
      IntStream.range(0, 100).mapToObj(seed -> createPost(new Random(seed))).toList();

  @SuppressWarnings("FieldCanBeFinal") // A function must not read a field that can change.
  private static String variablePrefix = "a";

  @Test
  void componentsOfEveryKeyType() {
    assertKeysMatch(String.class, Post::title);
    assertKeysMatch(int.class, Post::number);
    assertKeysMatch(Long.class, Post::views);
    assertKeysMatch(Long.class, post -> (long) post.number());
    assertKeysMatch(double.class, Post::score);
    assertKeysMatch(double.class, post -> (double) post.number());
    assertKeysMatch(boolean.class, Post::featured);
    assertKeysMatch(Status.class, Post::status);
    assertKeysMatch(Instant.class, Post::time);
    assertKeysMatch(LocalDateTime.class, Post::localTime);
    assertKeysMatch(UUID.class, Post::id);
    assertKeysMatch(Bytes.class, Post::digest);
    assertKeysMatch(Ref.class, Post::parent);
    assertKeysMatch(long.class, post -> post.parent().oid());
    assertKeysMatch(LocalDate.class, post -> post.position().date());
    assertKeysMatch(String.class, post -> post.status().name() + post.id().toString());
  }

  @Test
  void recordKeys() {
    assertKeysMatch(SectionDay.class, Post::position);
    assertKeysMatch(Author.class, post -> post.editor().orElse(null));
    assertKeysMatch(Author.class, post -> new Author(post.title().trim(), -post.number()));
    assertKeysMatch(NestedKey.class, post -> new NestedKey(post.position(), -post.views()));
    assertKeysMatch(
        Author.class, post -> new Author(post.featured() ? "a" : post.text(), post.tags().size()));
  }

  @Test
  void textTransforms() {
    assertKeysMatch(String.class, post -> post.title().toLowerCase(Locale.ROOT));
    assertKeysMatch(String.class, post -> post.title().strip().toUpperCase(Locale.US));
    assertKeysMatch(String.class, post -> Words.createKey(post.title()));
    assertKeysMatch(String.class, post -> post.subtitle() + SEPARATOR + post.views() + "\u0001");
    assertKeysMatch(String.class, Post::createSlug);
    assertKeysMatch(
        String.class, post -> post.text().substring(0, Math.min(3, post.text().length())));
    String capturedPrefix = TEXTS.get(2);
    assertKeysMatch(String.class, post -> (capturedPrefix + post.title()).substring(2));
  }

  @Test
  void conditions() {
    assertKeysMatch(String.class, post -> post.featured() ? post.title() : null);
    assertKeysMatch(String.class, post -> post.status() != Status.DRAFT ? post.title() : null);
    assertKeysMatch(boolean.class, post -> post.status().isPublic() && !post.title().isBlank());
    assertKeysMatch(boolean.class, post -> post.number() >= 1 || post.views() < -1);
    assertKeysMatch(boolean.class, post -> post.number() <= 0 ? post.views() > 1 : post.featured());
    assertKeysMatch(boolean.class, post -> post.number() > 1 || post.number() < -1);
    assertKeysMatch(boolean.class, post -> post.title().equals("Tide") || post.tags().isEmpty());
    assertKeysMatch(String.class, post -> post.subtitle() == null ? null : post.subtitle().trim());
    assertKeysMatch(String.class, post -> Objects.requireNonNullElse(post.subtitle(), "none"));
    assertKeysMatch(String.class, post -> post.editor().map(Author::name).orElse("none"));
    assertKeysMatch(
        boolean.class, post -> post.editor().filter(editor -> editor.rank() > 0).isPresent());
    assertKeysMatch(
        String.class,
        post -> {
          List<String> tags = post.tags();
          if (tags.isEmpty()) {
            return null;
          }
          return tags.getFirst();
        });
  }

  @Test
  @SuppressWarnings("StringSplitter")
  void lists() {
    assertListsMatch(String.class, Post::tags);
    assertListsMatch(Author.class, Post::reviewers);
    assertListsMatch(String.class, post -> Words.splitText(post.title() + " " + post.text()));
    assertListsMatch(String.class, post -> List.of(post.text().split("\\s*,\\s*")));
    assertListsMatch(String.class, post -> Arrays.asList(post.title(), post.subtitle()));
    assertListsMatch(String.class, post -> post.featured() ? Set.of(post.title()) : Set.of());
    assertListsMatch(String.class, post -> post.countByLanguage().keySet());
    assertListsMatch(Integer.class, post -> post.countByLanguage().values());
    assertListsMatch(String.class, post -> post.tags().stream().map(Words::createKey).toList());
    assertListsMatch(
        String.class,
        post ->
            Stream.concat(post.reviewers().stream(), post.editor().stream())
                .filter(author -> author.rank() != post.number())
                .map(Author::name)
                .collect(Collectors.toSet()));
    assertListsMatch(
        Author.class,
        post ->
            post.reviewers().stream()
                .flatMap(author -> post.tags().stream().map(tag -> new Author(tag, author.rank())))
                .distinct()
                .toList());
  }

  @Test
  void methodsOfASealedInterface() {
    var index = Index.declareUnique("byKey", Content.class, String.class, Content::createKey);
    assertThat(computeKeys(index, new Story("a", "text"))).containsExactly("4100");
    assertThat(computeKeys(index, new Video(1, "b"))).containsExactly("4200");
    assertThatThrownBy(
            () -> Index.declareUnique("bySummary", Content.class, String.class, Content::summary))
        .hasMessageContaining("differs between the types");
  }

  @Test
  void equivalentFunctionsHaveOneDefinition() {
    assertThat(
            Stream.<KeyFunction<Post, String>>of(
                    Post::subtitle,
                    post -> post.subtitle(),
                    post -> post.subtitle() == null ? null : post.subtitle(),
                    post -> Optional.ofNullable(post.subtitle()).orElse(null))
                .map(function -> Index.declareUnique("a", Post.class, String.class, function))
                .map(Index::toString))
        .containsOnly("a UNIQUE(string: subtitle)");
  }

  @Test
  void otherFunctionsAreRefusedWithTheRemedy() {
    assertRefused(post -> post.title().replace('a', 'b'), "calls String.replace");
    assertRefused(post -> post.title() + System.nanoTime(), "calls System.nanoTime");
    assertRefused(post -> variablePrefix + post.title(), "variablePrefix, which is not final");
    assertRefused(post -> post.title() + post.score(), "concatenates");
    assertRefused(post -> post.title() + (post.number() + 1), "iadd");
    assertRefused(post -> new NormalizedKey(post.title()).text(), "may change NormalizedKey.text");
    assertRefused(
        post -> new StringBuilder(post.title()).reverse().toString(), "creates a StringBuilder");
    assertRefused(post -> repeatText(post.title()), "recursively");
    assertRefused(post -> post.toString(), "calls toString");
    Locale turkish = Locale.forLanguageTag("tr");
    assertRefused(post -> post.title().toLowerCase(turkish), "instead of Locale.ROOT");
    assertRefused(
        post -> {
          String text = post.title();
          while (text.length() > 3) {
            text = text.substring(1);
          }
          return text;
        },
        "has a loop");
    assertRefused(
        new KeyFunction<>() {
          @Override
          public String apply(Post post) {
            return post.title();
          }
        },
        "is no lambda");
  }

  @Test
  void sizeOrIndexAfterRemovingDuplicatesIsRefused() {
    assertRefused(post -> "" + Set.copyOf(post.reviewers()).size(), "removes duplicates");
    assertRefused(
        post -> post.reviewers().stream().distinct().toList().get(1).name(), "removes duplicates");
    assertKeysMatch(boolean.class, post -> Set.copyOf(post.reviewers()).isEmpty());
  }

  @Test
  @SuppressWarnings({"NullOptional", "OptionalMapToOptional"})
  void emptyOptionalIsNeverTakenForNull() {
    String reason = "compares an Optional with null";
    assertRefused(post -> Objects.isNull(post.editor()) ? "null" : "set", reason);
    assertRefused(post -> post.editor() == null ? "null" : "set", reason);
    assertRefused(post -> null == post.editor().map(Author::name) ? "null" : "set", reason);
    assertRefused(
        post ->
            post.editor().map(_ -> Optional.ofNullable(post.subtitle())).isPresent() ? "a" : "b",
        reason);
    assertRefused(
        post -> Stream.of(post.editor()).filter(Objects::nonNull).toList().isEmpty() ? "a" : "b",
        reason);
    assertKeysMatch(
        String.class,
        post -> post.editor().flatMap(_ -> Optional.ofNullable(post.subtitle())).orElse("none"));
    assertListsMatch(
        String.class,
        post ->
            Stream.of(post.editor())
                .flatMap(Optional::stream)
                .map(Author::name)
                .filter(Objects::nonNull)
                .toList());
  }

  @Test
  @SuppressWarnings({"EqualsIncompatibleType", "ReferenceEquality"})
  void comparisonThatStoredValuesCannotDecideIsRefused() {
    assertRefused(post -> "DRAFT".equals(post.status()) ? "a" : "b", "with equals");
    assertRefused(post -> post.author() == post.editor().orElse(null) ? "a" : "b", "with ==");
    assertKeysMatch(boolean.class, post -> "DRAFT".equals(post.status().name()));
    assertKeysMatch(boolean.class, post -> post.status().equals(Status.DRAFT));
    assertKeysMatch(boolean.class, post -> null == post.subtitle());
    assertListsMatch(
        String.class,
        post -> post.countByLanguage().keySet().stream().filter("en"::equals).toList());
  }

  @Test
  void negationOfTheLowestIntOverflowsAsInJava() {
    int lowest = Integer.parseInt("-2147483648");
    assertKeysMatch(int.class, post -> -Math.min(post.number(), lowest));
  }

  @Test
  void overriddenAccessorAppliesToAnAbsentField() {
    var index = Index.declareUnique("byTitle", Page.class, String.class, Page::title);
    assertThat(computeKeys(index, new OldPage(1))).containsExactly("6100");
    assertThat(computeKeys(index, new Page(1, "b"))).containsExactly("6200");
  }

  @Test
  void absentCollectionHasNoDefaultIfItsAccessorMayReplaceIt() {
    var byTag = Index.declareMultiValued("byTag", TaggedPage.class, String.class, TaggedPage::tags);
    assertThatThrownBy(() -> computeKeys(byTag, new OldPage(1)))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining("tags");
    assertThat(computeKeys(byTag, new TaggedPage(1, List.of("a"), List.of())))
        .containsExactly("61002101");

    var byAuthor =
        Index.declareMultiValued("byAuthor", TaggedPage.class, String.class, TaggedPage::authors);
    assertThat(computeKeys(byAuthor, new OldPage(1))).isEmpty();
  }

  @Test
  void assignedComponentIsIndexedAsItsAccessorReturnsItAndHasNoDefault() {
    var index =
        Index.declareUnique("byTitle", StrippedPage.class, String.class, StrippedPage::title);
    assertThat(computeKeys(index, new StrippedPage(1, " b "))).containsExactly("6200");
    assertThat(computeKeys(index, new StrippedPage(1, null))).containsExactly("6100");
    assertThatThrownBy(() -> computeKeys(index, new OldPage(1)))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining("title");
  }

  @Test
  void dereferenceOfNullGivesNoKey() {
    assertNullsMatch(review -> review.author().name());
    assertNullsMatch(review -> review.author().name() + "a");
    assertNullsMatch(review -> review.author().name().equals("") ? "a" : "b");
    assertNullsMatch(review -> review.author().rank() >= 1 ? "a" : "b");
    assertNullsMatch(review -> review.author().rank() < 1 ? "a" : "b");
    assertNullsMatch(review -> review.stars() == 1 ? "a" : "b");
    assertNullsMatch(review -> review.stars() == null || review.stars() > 0 ? "a" : "b");
    assertNullsMatch(
        review -> review.author() != null && review.author().name().isBlank() ? "a" : "b");
    assertNullsMatch(review -> review.stars() == null ? "a" : review.author().name().trim());
    assertNullsMatch(
        review -> review.stars() == null ? "a" : normalizeText(review.author().name()) + "b");
    assertNullsMatch(review -> Objects.requireNonNullElse(review.author().name(), "a"));
    assertNullsMatch(review -> review.editor().map(Byline::author).map(Author::name).orElse("a"));
    assertNullsMatch(review -> review.editor().map(editor -> editor.author().name()).orElse("a"));
    assertNullsMatch(review -> review.editor().orElseThrow().author() == null ? "a" : "b");
    assertNullsMatch(review -> Words.createKey(review.author().name()) + "a");
    assertNullsMatch(
        review ->
            ""
                + review.bylines().stream()
                    .filter(each -> each.author().rank() >= 1)
                    .toList()
                    .size());
  }

  @Test
  void dereferenceOfNullInAStreamOmitsOnlyThatKey() {
    var index =
        Index.declareMultiValued(
            "index",
            Review.class,
            String.class,
            review ->
                review.bylines().stream()
                    .map(byline -> byline.author().name())
                    .map(name -> name + "b")
                    .toList());
    List<Byline> bylines = List.of(new Byline(null), new Byline(new Author("a", 1)));
    assertThat(computeKeys(index, new Review(null, Optional.empty(), 1, bylines)))
        .containsExactly("6162002101");
  }

  @Test
  void functionThatPropagatesNullHasNoGuard() {
    assertThat(
            Index.declareUnique(
                    "a",
                    Post.class,
                    String.class,
                    post ->
                        post.featured() && !post.tags().isEmpty()
                            ? post.author().name().trim()
                            : null)
                .toString())
        .doesNotContain("throws");
  }

  @Test
  void guardedDeclarationMatchesTheDefinitionOfRelease04ButNoOtherGuard() {
    IndexDefinition guarded =
        Index.declareUnique(
                "a",
                Review.class,
                String.class,
                review -> Objects.requireNonNullElse(review.author().name(), "a"))
            .definition;
    IndexDefinition unguarded =
        Index.declareUnique(
                "a",
                Review.class,
                String.class,
                review -> Optional.ofNullable(review.author()).map(Author::name).orElse("a"))
            .definition;
    assertThat(guarded.key().expression().removeGuards()).isEqualTo(unguarded.key().expression());
    assertThat(new DeclarationMatch(unguarded, guarded).isMatch()).isTrue();
    assertThat(new DeclarationMatch(guarded, unguarded).isMatch()).isFalse();
  }

  @Test
  void keyRecordIsIndexedThroughItsAccessors() {
    assertKeysMatch(Email.class, post -> new Email(post.title()));
    assertKeysMatch(Email.class, post -> post.featured() ? new Email(post.title()) : null);
    assertListsMatch(Email.class, post -> post.tags().stream().map(Email::new).toList());
    assertRefused(
        post -> new TaggedPage(1, post.tags(), List.of()).tags().getFirst(),
        "accessor may change TaggedPage.tags");
  }

  @Test
  void absentComponentOfAGenericRecordHasTheDefaultOfItsTypeArgument() {
    OldLabeled old = new OldLabeled(new OldLabel(1));
    var bySection =
        Index.declareUnique("a", Labeled.class, String.class, each -> each.label().section());
    assertThat(computeKeys(bySection, old)).containsExactly("6100");
    var byTagCount =
        Index.declareUnique(
            "a", Labeled.class, String.class, each -> "" + each.label().tags().size());
    assertThat(computeKeys(byTagCount, old)).containsExactly("3000");
  }

  @Test
  @SuppressWarnings("StringSplitter")
  void splitNeedsNoStackThatGrowsWithTheText() {
    var index =
        Index.declareMultiValued(
            "index", Page.class, String.class, page -> List.of(page.title().split("(,|\\s)+")));
    assertThat(computeKeys(index, new Page(1, "a" + " ,".repeat(500_000) + "b")))
        .containsExactly("61002101", "62002101");
    assertRefused(post -> post.title().split("(,|\\s)+;")[0], "repeats a group");
  }

  @Test
  void removingDuplicatesOfUrisIsRefused() {
    assertThatThrownBy(
            () ->
                Index.declareMultiValued(
                    "byLink",
                    LinkList.class,
                    String.class,
                    list -> list.links().stream().distinct().map(URI::toString).toList()))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining("removes duplicates of java.net.URI");
  }

  @Test
  void removingDuplicatesByAnOverriddenEqualsIsRefused() {
    assertRefused(
        post -> Set.copyOf(List.of(new Tag("a", post.title()))).isEmpty() ? "a" : "b",
        "overrides equals");
    assertRefused(
        post ->
            Stream.of(new TagPosition(new Tag("a", post.title()), 0)).distinct().toList().isEmpty()
                ? "a"
                : "b",
        "overrides equals");
  }

  @Test
  void staticMethodOfAnEnumMayBeCalledName() {
    assertKeysMatch(String.class, post -> Status.name(post.status()));
  }

  @Test
  void caseMappingIgnoresCharactersOfLaterUnicodeVersions() {
    // Unicode 8 added the lower case of Cherokee, whose upper case is older.
    assertThat(CaseMapping.toLowerCase("ÄᎠB", 7)).isEqualTo("äᎠb");
    assertThat(CaseMapping.toUpperCase("äꭰb", 7)).isEqualTo("ÄꭰB");
    assertThat(CaseMapping.toLowerCase("ÄᎠB", 8)).isEqualTo("äꭰb");
  }

  /** Compares on every combination of nulls. An exception in Java counts as no key. */
  private static void assertNullsMatch(KeyFunction<Review, String> function) {
    var index = Index.declareUnique("index", Review.class, String.class, function);
    List<Author> authors =
        Arrays.asList(null, new Author(null, 0), new Author("", 0), new Author("x", 1));
    for (Author author : authors) {
      for (Author other : authors) {
        for (Integer stars : Arrays.asList(null, 0, 1)) {
          for (Optional<Byline> editor :
              List.of(Optional.<Byline>empty(), Optional.of(new Byline(other)))) {
            Review review = new Review(author, editor, stars, List.of(new Byline(other)));
            String[] key = {null};
            var _ = catchRuntimeException(() -> key[0] = function.apply(review));
            assertThat(computeKeys(index, review))
                .as("%s of %s", index, review)
                .isEqualTo(encodeKeys(index, Stream.of(key), ""));
          }
        }
      }
    }
  }

  private static String normalizeText(String text) {
    return text.strip().toLowerCase(Locale.ROOT);
  }

  private static String repeatText(String text) {
    return text.isEmpty() ? repeatText(text + "a") : text;
  }

  private static void assertRefused(KeyFunction<Post, String> function, String reason) {
    assertThatThrownBy(() -> Index.declareUnique("byKey", Post.class, String.class, function))
        .isInstanceOf(SchemaException.class)
        .hasMessageContainingAll("byKey", reason, "Store the value as a component of Post");
  }

  private static <K> void assertKeysMatch(Class<K> keyType, KeyFunction<Post, K> function) {
    var index = Index.declareUnique("index", Post.class, keyType, function);
    for (Post post : POSTS) {
      assertThat(computeKeys(index, post))
          .as("%s of %s", index, post)
          .isEqualTo(encodeKeys(index, Stream.ofNullable(function.apply(post)), ""));
    }
  }

  private static <K> void assertListsMatch(
      Class<K> keyType, KeyFunction<Post, Iterable<K>> function) {
    var index = Index.declareMultiValued("index", Post.class, keyType, function);
    for (Post post : POSTS) {
      Stream<K> keys = StreamSupport.stream(function.apply(post).spliterator(), false);
      assertThat(computeKeys(index, post))
          .as("%s of %s", index, post)
          .containsExactlyInAnyOrderElementsOf(encodeKeys(index, keys, "2101"));
    }
  }

  private static List<String> encodeKeys(Index<?, ?, ?> index, Stream<?> keys, String suffix) {
    return keys.filter(Objects::nonNull)
        .map(key -> HexFormat.of().formatHex(index.keyCodec.encode(key).data()) + suffix)
        .distinct()
        .toList();
  }

  /** Returns the entry keys of {@code member} as the object 1. */
  private static List<String> computeKeys(Index<?, ?, ?> index, Object member) {
    ObjectCodec codec =
        member instanceof Post || member instanceof Content
            ? CODEC
            : new ObjectCodec(List.of(member.getClass()));
    byte[] data = codec.encodeObject(member, null).data();
    StoredFields fields = StoredFields.readObject(1, data, index.definition.collectFieldNames());
    StoredIndex stored =
        new StoredIndex(
            index.name,
            new Ref<>(2),
            true,
            State.COMPLETE,
            Optional.empty(),
            Optional.of(index.definition));
    List<String> keys = new ArrayList<>();
    MemberEntries.computeEntries(stored, 1, new KeyEvaluator(fields))
        .visitEntries(entry -> keys.add(HexFormat.of().formatHex(entry.key())));
    return keys;
  }

  private static Post createPost(Random random) {
    Instant time = Instant.ofEpochSecond(random.nextInt(), random.nextInt(3) * 1000L);
    LocalDate date = LocalDate.ofEpochDay(random.nextInt(1 << 23) - (1 << 22));
    return new Post(
        chooseText(random),
        chooseText(random),
        random.nextInt(5) - 2,
        random.nextInt(7) - 3,
        random.nextGaussian(),
        random.nextBoolean(),
        Status.values()[random.nextInt(2)],
        time,
        date.atTime(random.nextInt(24), 0, random.nextInt(2)),
        new UUID(random.nextLong(), random.nextLong()),
        Bytes.copyOf(new byte[] {0, (byte) random.nextInt()}),
        new Ref<>(random.nextInt(1000)),
        new SectionDay(chooseText(random), date),
        createAuthor(random),
        Optional.of(createAuthor(random)).filter(_ -> random.nextBoolean()),
        random.nextBoolean() ? null : chooseText(random),
        Stream.generate(() -> chooseText(random)).limit(random.nextInt(4)).toList(),
        Stream.generate(() -> createAuthor(random)).limit(random.nextInt(4)).toList(),
        Map.of("en", random.nextInt(), chooseText(random), 1));
  }

  private static Author createAuthor(Random random) {
    return new Author(chooseText(random), random.nextInt(3));
  }

  private static String chooseText(Random random) {
    return TEXTS.get(random.nextInt(TEXTS.size()));
  }
}
