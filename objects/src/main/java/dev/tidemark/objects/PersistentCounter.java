package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * A sum that concurrent transactions add to without conflicting. Store it in a record's field.
 *
 * <p>The value is spread over cells, and each running transaction adds to a cell of its own (see
 * {@link CounterCellPool}). Reading loads every cell, so it costs as much as the peak number of
 * concurrent writers. The sum wraps around like a {@code long}.
 *
 * @param directory the list of cells; only this class reads it
 */
public record PersistentCounter(Ref<Directory> directory) {
  /** The cells of a counter. A cell that does not exist yet counts as 0. */
  @StoredType(name = "tidemark.Counter")
  record Directory(long base, List<Claim> claims) {}

  /** A cell, and the TID at which a client last claimed it. */
  record Claim(Ref<Cell> cell, long claimedTid) {}

  @StoredType(name = "tidemark.CounterCell")
  record Cell(long value) {}

  public static PersistentCounter create(ObjectTransaction transaction) {
    return new PersistentCounter(transaction.create(new Directory(0, List.of())));
  }

  public void add(ObjectTransaction transaction, long delta) {
    if (transaction.unwrap().getStartTid(directory.oid()) == ObjectVersion.UNCOMMITTED) {
      transaction.update(
          directory, current -> new Directory(current.base() + delta, current.claims()));
      return;
    }
    Ref<Cell> cell = new Ref<>(transaction.acquireCounterCell(directory.oid()).cellOid());
    Optional<Cell> current = transaction.find(cell);
    if (current.isPresent()) {
      transaction.set(cell, new Cell(current.get().value() + delta));
    } else {
      transaction.createAt(cell.oid(), new Cell(delta));
    }
  }

  public long get(ObjectSnapshot snapshot) {
    Directory current = snapshot.get(directory);
    LongStream cellOids = current.claims().stream().mapToLong(claim -> claim.cell().oid());
    if (snapshot instanceof ObjectTransaction transaction) {
      // The transaction's own cell may have been claimed after its snapshot.
      CounterCellPool.Lease lease = transaction.findCounterCell(directory.oid());
      if (lease != null) {
        cellOids = LongStream.concat(cellOids, LongStream.of(lease.cellOid())).distinct();
      }
    }
    long sum = current.base();
    for (Decoded cell : snapshot.findAllDecoded(cellOids.toArray())) {
      sum += cell == null ? 0 : ((Cell) cell.value()).value();
    }
    return sum;
  }
}
