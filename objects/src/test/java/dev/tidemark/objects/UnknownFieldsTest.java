package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.objects.value.Decoded;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A field that old code lacks is neither dropped nor moved to another record. */
class UnknownFieldsTest {
  record Address(String country, Bytes photo) {}

  record Person(String name, Address address, String email) {}

  record Article(Person author, List<Person> editors) {}

  @StoredType(name = "Address")
  record OldAddress(String country) {}

  @StoredType(name = "Person")
  record OldPerson(String name, OldAddress address) {}

  @StoredType(name = "Article")
  record OldArticle(OldPerson author, List<OldPerson> editors) {}

  @StoredType(name = "Article")
  record CopyingArticle(OldPerson author, List<OldPerson> editors) {
    CopyingArticle {
      author = new OldPerson(author.name(), author.address());
    }
  }

  private static final ObjectCodec OLD =
      new ObjectCodec(List.of(OldArticle.class, OldPerson.class));
  private static final ObjectCodec NEW = new ObjectCodec(List.of(Article.class, Person.class));
  private static final Address ADDRESS = new Address("NL", Bytes.copyOf(new byte[] {1, 2}));
  private static final Person ANN = new Person("Ann", ADDRESS, "ann@example.com");
  private static final Person BOB = new Person("Bob", null, "bob@example.com");
  private static final Article ARTICLE = new Article(ANN, List.of(BOB));

  @Test
  void differentRecordInTheSamePositionIsRefused() {
    assertThatThrownBy(() -> replaceAuthor(old -> new OldPerson("Cy", null)))
        .isInstanceOf(SchemaException.class)
        .hasMessageContainingAll("[email]", "copyFields", "clearFields");
  }

  @Test
  void callerSaysWhichRecordItIs() {
    assertThat(
            replaceAuthor(
                old -> UnknownFields.copyFields(old, new OldPerson("Anne", old.address()))))
        .isEqualTo(new Person("Anne", ADDRESS, ANN.email()));
    assertThat(replaceAuthor(_ -> UnknownFields.clearFields(new OldPerson("Ann", null))))
        .isEqualTo(new Person("Ann", null, null));
  }

  @Test
  void equalRecordInherits() {
    assertThat(replaceAuthor(_ -> new OldPerson("Ann", new OldAddress("NL")))).isEqualTo(ANN);
  }

  @Test
  void equalRecordInsideADifferentOneDoesNotInherit() {
    assertThatThrownBy(
            () ->
                replaceAuthor(
                    _ -> UnknownFields.clearFields(new OldPerson("Cy", new OldAddress("NL")))))
        .hasMessageContaining("[photo]");
  }

  @Test
  void equalRecordDoesNotInheritFromOneThatMoved() {
    OldPerson copy = new OldPerson("Ann", new OldAddress("NL"));
    assertThatThrownBy(() -> moveAndReplaceAuthor(copy)).isInstanceOf(SchemaException.class);
    OldPerson other =
        UnknownFields.clearFields(new OldPerson("Ann", UnknownFields.clearFields(copy.address())));
    assertThat(moveAndReplaceAuthor(other))
        .isEqualTo(
            new Article(new Person("Ann", new Address("NL", null), null), List.of(ANN, BOB)));
  }

  @Test
  void removalBesideARecordWithoutUnknownFieldsSucceeds() {
    Decoded stored = decodeWithOldCode(ARTICLE);
    OldArticle old = (OldArticle) stored.value();
    OldArticle extended =
        new OldArticle(
            old.author(),
            List.of(
                old.editors().getFirst(), UnknownFields.clearFields(new OldPerson("Cy", null))));
    Decoded mixed = OLD.decodeObject(1, OLD.encodeObject(extended, stored).data());
    OldArticle current = (OldArticle) mixed.value();
    OldArticle shortened = new OldArticle(current.author(), current.editors().subList(1, 2));
    assertThat(NEW.decodeObject(1, OLD.encodeObject(shortened, mixed).data()).value())
        .isEqualTo(new Article(ANN, List.of(new Person("Cy", null, null))));
  }

  @Test
  void constructorCannotDropFields() {
    ObjectCodec codec = new ObjectCodec(List.of(CopyingArticle.class));
    Decoded stored = codec.decodeObject(1, NEW.encodeObject(ARTICLE, null).data());
    assertThatThrownBy(() -> codec.encodeObject(stored.value(), stored))
        .hasMessageContaining("[email]");
  }

  @StoredType(name = "Person")
  record NewestPerson(String name, Address address, String email, String phone) {}

  @Test
  void fieldsOfTwoObjectsAreNotMerged() {
    byte[] data =
        new ObjectCodec(List.of(NewestPerson.class))
            .encodeObject(new NewestPerson("Ann", null, ANN.email(), "1"), null)
            .data();
    Object bob = decodeWithOldCode(BOB).value();
    assertThatThrownBy(() -> OLD.encodeObject(bob, OLD.decodeObject(1, data)))
        .hasMessageContaining("[email, phone]");
  }

  private static Article moveAndReplaceAuthor(OldPerson author) {
    return rewriteArticle(
        old -> new OldArticle(author, List.of(old.author(), old.editors().getFirst())));
  }

  private static Person replaceAuthor(UnaryOperator<OldPerson> change) {
    return rewriteArticle(old -> new OldArticle(change.apply(old.author()), old.editors()))
        .author();
  }

  private static Article rewriteArticle(UnaryOperator<OldArticle> change) {
    Decoded stored = decodeWithOldCode(ARTICLE);
    byte[] data = OLD.encodeObject(change.apply((OldArticle) stored.value()), stored).data();
    return (Article) NEW.decodeObject(1, data).value();
  }

  private static Decoded decodeWithOldCode(Object value) {
    return OLD.decodeObject(1, NEW.encodeObject(value, null).data());
  }
}
