package dev.tidemark.cli;

import static dev.tidemark.cli.AccessCommand.GrantAccess.checkTypesStored;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.server.access.AccessPolicy.Grant;
import dev.tidemark.server.access.AccessPolicy.GrantedCollection;
import dev.tidemark.server.command.CommandException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Bug 1461. A primary of release 0.4 stores a grant without its types. */
class GrantTypesTest {
  private static final GrantedCollection UNTYPED_TAGS = new GrantedCollection("tags", 8, null);
  private static final Grant REQUESTED =
      new Grant(false, List.of(UNTYPED_TAGS, new GrantedCollection("notes", 9, Set.of("Note"))));

  @Test
  void droppedTypesFailTheCommand() {
    Grant stored = new Grant(false, List.of(UNTYPED_TAGS, new GrantedCollection("notes", 9, null)));

    assertThatThrownBy(() -> checkTypesStored("editor", REQUESTED, stored))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining("editor may now write any type in notes");
  }

  @Test
  void otherCollectionMayKeepItsGrantWithoutTypes() {
    assertThatNoException().isThrownBy(() -> checkTypesStored("editor", REQUESTED, REQUESTED));
  }
}
