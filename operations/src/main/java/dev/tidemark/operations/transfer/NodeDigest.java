package dev.tidemark.operations.transfer;

import dev.tidemark.operations.archive.ArchivedObject;
import dev.tidemark.protocol.ObjectKind;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * Shows that the nodes of an export are exactly those that the servers wrote, so that their maps
 * need no verification (M0). A program that edits an export and updates its files' checksums does
 * not update this. The digest of several objects is the sum of theirs.
 */
final class NodeDigest {
  private NodeDigest() {}

  /** Returns 0 unless {@code object} is a node. */
  static long computeDigest(ArchivedObject object) {
    if (ObjectKind.fromCode(object.kind()).isObject()) {
      return 0;
    }
    CRC32C crc = new CRC32C();
    crc.update(object.kind());
    crc.update(object.referencesComplete() ? 1 : 0);
    crc.update(object.references().viewVarints());
    crc.update(Objects.requireNonNull(object.data()));
    return HashCommon.murmurHash3(HashCommon.murmurHash3(object.oid() + 1) + crc.getValue());
  }
}
