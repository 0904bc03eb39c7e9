package dev.tidemark.objects;

import dev.tidemark.client.BlobUpload;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.Transaction;
import java.io.InputStream;

/**
 * Immutable bytes, up to 64 GiB, that are written as a stream and read by range. Store it in a
 * record's field. To change the bytes, store another blob there.
 *
 * {@snippet :
 * try (BlobUpload upload = client.uploadBlob(Files.newInputStream(path))) {
 *   database.run(tx -> tx.create(new Video(title, PersistentBlob.create(tx, upload))));
 * }
 * }
 *
 * @param manifest the object that lists the chunks; only this class reads it
 */
public record PersistentBlob(Ref<Manifest> manifest, long sizeBytes) {
  /** Reserves the name of the manifest, which is no typed object. */
  @StoredType(name = "tidemark.Blob")
  record Manifest() {}

  /** See {@link Transaction#createBlob}. Each attempt of a {@code run} may pass the same upload. */
  public static PersistentBlob create(ObjectTransaction transaction, BlobUpload upload) {
    return new PersistentBlob(
        new Ref<>(transaction.unwrap().createBlob(upload)), upload.getSizeBytes());
  }

  /** Opens all bytes. The stream stays readable after {@code snapshot} is closed. */
  public InputStream openStream(ObjectSnapshot snapshot) {
    return snapshot.unwrap().openBlob(manifest.oid());
  }

  /** Opens a range; see {@link ReadTransaction#openBlob(long, long, long)}. */
  public InputStream openStream(ObjectSnapshot snapshot, long offset, long maxBytes) {
    return snapshot.unwrap().openBlob(manifest.oid(), offset, maxBytes);
  }

  /** Deletes the blob without loading it. Garbage collection frees its chunks. */
  public void delete(ObjectTransaction transaction) {
    transaction.deleteAt(manifest.oid(), ObjectWriter.PLAIN);
  }
}
