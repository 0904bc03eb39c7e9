package dev.tidemark.operations.transfer;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.operations.Parallel;
import dev.tidemark.operations.Progress;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.archive.ArchivedObject;
import dev.tidemark.operations.transfer.ExportManifest.Part;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Creates the objects of an export under their own OIDs. It keeps no record of its progress and
 * overwrites nothing: each batch is one commit, and a batch whose first object is already there was
 * saved by an earlier run.
 */
final class Importer {
  private static final int BATCH_BYTES = 400 << 10;
  private static final int BATCH_OBJECTS = 2000;

  private final TidemarkClient client;
  private final Archive archive;
  private final int concurrency;
  private final LongAdder createdCount = new LongAdder();

  Importer(TidemarkClient client, Archive archive, int concurrency) {
    this.client = client;
    this.archive = archive;
    this.concurrency = concurrency;
  }

  /** Returns how many objects this run created. */
  long run() throws IOException {
    ExportManifest manifest = ExportManifest.readFrom(archive);
    if (!manifest.isComplete()) {
      throw new CommandException(
          ExitCode.USAGE, "The export is incomplete; run 'tidemark export' again to finish it");
    }
    client.claimOids(manifest.nextOid() - 1);
    client.beginLatest().close();
    Progress progress = new Progress("Importing", manifest.parts().size());
    // The first part goes alone, so that another database is refused before anything is written.
    List<Part> parts = manifest.parts();
    importPart(parts.getFirst());
    Parallel.map(parts.stream().skip(1), concurrency, this::importPart)
        .forEach(_ -> progress.advance(1));
    return createdCount.sum();
  }

  private Part importPart(Part part) throws IOException {
    archive.readRecords(
        part.file(),
        ArchivedObject.class,
        objects -> {
          while (objects.hasNext()) {
            importBatch(takeBatch(objects));
          }
        });
    return part;
  }

  private static List<ArchivedObject> takeBatch(Iterator<ArchivedObject> objects) {
    List<ArchivedObject> batch = new ArrayList<>();
    for (long size = 0; objects.hasNext() && size < BATCH_BYTES && batch.size() < BATCH_OBJECTS; ) {
      batch.add(objects.next());
      size += batch.getLast().getSizeBytes();
    }
    return batch;
  }

  private void importBatch(List<ArchivedObject> batch) {
    try (Transaction transaction = client.begin()) {
      transaction.setLabel("import").setCacheAdmission(false);
      for (ArchivedObject object : batch) {
        byte[] data = object.data();
        if (data == null) {
          throw new IllegalArgumentException("it has no data");
        }
        transaction.create(object.oid(), data, object.references());
      }
      transaction.commit();
      createdCount.add(batch.size());
    } catch (ConflictException conflict) {
      checkIsImported(batch);
    } catch (IllegalArgumentException invalid) {
      throw new CommandException(
          ExitCode.CORRUPTION, "The export has an invalid object: " + invalid.getMessage());
    }
  }

  private void checkIsImported(List<ArchivedObject> batch) {
    try (ReadTransaction transaction = client.beginRead()) {
      transaction.setCacheAdmission(false);
      List<ObjectVersion> stored =
          transaction.loadVersions(batch.stream().mapToLong(ArchivedObject::oid).toArray());
      for (int index = 0; index < batch.size(); index++) {
        if (!Arrays.equals(stored.get(index).data(), batch.get(index).data())) {
          throw new CommandException(
              ExitCode.IN_USE,
              "The database holds other data at or near OID %s; import needs a new database"
                  .formatted(batch.get(index).oid()));
        }
      }
    }
  }
}
