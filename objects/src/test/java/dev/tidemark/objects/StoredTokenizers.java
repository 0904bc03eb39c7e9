package dev.tidemark.objects;

import dev.tidemark.objects.expression.IndexDefinition;
import dev.tidemark.objects.expression.IndexDefinition.Projection;
import dev.tidemark.objects.expression.KeyExpression;
import dev.tidemark.objects.expression.KeyOperator;
import dev.tidemark.objects.index.StoredCollection;
import dev.tidemark.objects.index.StoredCollection.State;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.protocol.ObjectKind;
import java.util.List;
import java.util.Optional;

/** Makes a word index look as if a process with another tokenizer had created it. */
final class StoredTokenizers {
  private StoredTokenizers() {}

  /** Returns the definition with {@code version} that it has stored. The entries stay. */
  static IndexDefinition storeVersion(
      ObjectDatabase database,
      IndexedCollection<?> collection,
      Index<?, ?, ?> declared,
      String version) {
    Projection key = declared.definition.key();
    KeyExpression otherWords =
        new KeyExpression(KeyOperator.WORDS, key.expression().operands(), List.of(version));
    IndexDefinition definition =
        new IndexDefinition(
            IndexDefinition.Kind.MULTI_VALUED,
            new Projection(key.layout(), otherWords),
            Optional.empty(),
            Optional.empty());
    database.execute(
        tx -> {
          StoredCollection stored = tx.get(collection.definitions);
          StoredIndex index = stored.findIndex(declared.getName());
          StoredIndex outdated =
              new StoredIndex(
                  index.name(),
                  index.root(),
                  index.cached(),
                  State.COMPLETE,
                  index.descriptor(),
                  Optional.of(definition));
          tx.storeAt(
              collection.definitions.oid(),
              stored.removeIndex(index).addIndex(outdated),
              null,
              ObjectWriter.createProtected(ObjectKind.PROTECTED));
        });
    return definition;
  }
}
