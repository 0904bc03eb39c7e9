package dev.tidemark.replication.microraft.store;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.Disk.OpenFlag;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.replication.LogSettings;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The log's identity, term and vote. Two blocks are overwritten in turn, so a torn write leaves the
 * previous state. The file's lock excludes other processes from the directory. Thread-safe.
 */
public final class StateFile implements AutoCloseable {
  public static final int NO_VOTE = Integer.MIN_VALUE;
  static final String FILE_NAME = "state";
  private static final int MAGIC = 0x544d4c56; // "TMLV"

  /** What is known about the disk apart from the marker. The order is part of the format. */
  public enum DiskStatus {
    /** The log was empty at some start and has not been verified since. */
    JOINING,
    MEMBER,
    /** An operator has declared the disk current, for the next start only. */
    TRUSTED,
    /** Written by release 0.1, for a sole voter that knew of a later membership. */
    OUTDATED,
    /** Written by release 0.1, for such a voter that had already led alone. */
    DIVERGED,
    /**
     * The log was created by a bootstrap, and has neither joined its first election nor rejoined.
     */
    FOUNDING
  }

  private static final List<DiskStatus> DISK_STATUSES = List.of(DiskStatus.values());

  private final DiskFile file;
  private final LogSettings settings;
  private final DiskMarker marker;
  private final ByteBuffer buffer = Blocks.allocateBuffer(Blocks.BLOCK_BYTES);
  private long writeCounter;
  private long incarnation;
  private long segmentSequence;
  private long logWriteCounter;
  private long firstSegmentSequence;
  private DirectoryOrigin origin = DirectoryOrigin.UNRECORDED;

  // Volatile, so that the Raft thread reads them without waiting for a write of the log writer.
  private volatile int term;
  private volatile int votedFor = NO_VOTE;
  private volatile DiskStatus diskStatus = DiskStatus.JOINING;

  private volatile @Nullable Deposit deposit;

  StateFile(Disk disk, LogSettings settings, DiskMarker marker) throws IOException {
    this.settings = settings;
    this.marker = marker;
    file =
        disk.openFile(
            settings.directory().resolve(FILE_NAME),
            OpenFlag.WRITE,
            OpenFlag.CREATE,
            OpenFlag.DIRECT,
            OpenFlag.SYNC);
    try {
      if (!file.tryLock()) {
        throw new IOException("Another process uses the log directory " + settings.directory());
      }
      disk.syncDirectory(settings.directory());
      readBlock(0);
      readBlock(1);
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  private void readBlock(long block) throws IOException {
    ByteBuf body = Blocks.readHeader(file, block * Blocks.BLOCK_BYTES, buffer, MAGIC);
    if (body == null) {
      return;
    }
    UUID databaseId = new UUID(body.readLong(), body.readLong());
    int memberId = body.readInt();
    if (!databaseId.equals(settings.databaseId()) || memberId != settings.memberId()) {
      throw new IOException(
          "%s belongs to member %s of database %s, not to member %s of database %s"
              .formatted(
                  settings.directory(),
                  memberId,
                  databaseId,
                  settings.memberId(),
                  settings.databaseId()));
    }
    long counter = body.readLong();
    if (counter > writeCounter) {
      writeCounter = counter;
      incarnation = body.readLong();
      segmentSequence = body.readLong();
      term = body.readInt();
      votedFor = body.readInt();
      diskStatus = DISK_STATUSES.get(body.readByte());
      // Release 0.2 ends the block here, and 0.1 after one more byte.
      boolean hasCounter = body.isReadable(2 * Long.BYTES);
      logWriteCounter = hasCounter ? body.readLong() : 0;
      // Release 0.3 ends it after a field that is no longer used.
      boolean hasOrigin = body.isReadable(4 * Long.BYTES);
      firstSegmentSequence = hasOrigin ? body.skipBytes(Long.BYTES).readLong() : 0;
      origin =
          hasOrigin
              ? new DirectoryOrigin(body.readLong(), body.readLong())
              : DirectoryOrigin.UNRECORDED;
      deposit =
          hasOrigin && body.isReadable() && body.readBoolean()
              ? new Deposit(body.readInt(), body.readLong(), body.readLong(), body.readLong())
              : null;
    }
  }

  public int getTerm() {
    return term;
  }

  public int getVotedFor() {
    return votedFor;
  }

  public DiskStatus getDiskStatus() {
    return diskStatus;
  }

  /** Returns the deposit of the last shutdown, until the next {@link #saveDiskStatus}. */
  public @Nullable Deposit findDeposit() {
    return deposit;
  }

  synchronized long getWriteCounter() {
    return writeCounter;
  }

  /** Returns the random number that tells this history of the disk from those of its copies. */
  synchronized long getIncarnation() {
    return incarnation;
  }

  /** Returns the sequence of the newest segment, by which recovery notices its loss. */
  synchronized long getSegmentSequence() {
    return segmentSequence;
  }

  /** Returns the {@link Segment#getWriteCounter} of a standalone server's last record, or 0. */
  synchronized long getLogWriteCounter() {
    return logWriteCounter;
  }

  /** Returns the sequence of the oldest segment that is not known to be purged, or 0. */
  synchronized long getFirstSegmentSequence() {
    return firstSegmentSequence;
  }

  synchronized DirectoryOrigin getOrigin() {
    return origin;
  }

  synchronized void saveOrigin(DirectoryOrigin newOrigin) throws IOException {
    origin = newOrigin;
    writeBlock();
  }

  synchronized void saveFirstSegmentSequence(long sequence) throws IOException {
    firstSegmentSequence = sequence;
    writeBlock();
  }

  synchronized void saveLogWriteCounter(long counter) throws IOException {
    logWriteCounter = counter;
    writeBlock();
  }

  synchronized void saveVote(int newTerm, int newVotedFor) throws IOException {
    term = newTerm;
    votedFor = newVotedFor;
    writeBlock();
  }

  synchronized void saveDiskStatus(DiskStatus newDiskStatus, long newIncarnation)
      throws IOException {
    diskStatus = newDiskStatus;
    incarnation = newIncarnation;
    deposit = null;
    writeBlock();
  }

  /** No marker proves {@code newIncarnation}, so this one write moves the proof to the holder. */
  synchronized void saveDeposit(Deposit newDeposit, long newIncarnation) throws IOException {
    deposit = newDeposit;
    incarnation = newIncarnation;
    writeBlock();
  }

  synchronized void saveSegmentSequence(long sequence) throws IOException {
    segmentSequence = sequence;
    writeBlock();
  }

  private void writeBlock() throws IOException {
    writeCounter++;
    Blocks.writeRecord(
        file,
        writeCounter % 2 * Blocks.BLOCK_BYTES,
        buffer,
        Blocks.createHeaderTag(MAGIC),
        body -> {
          body.writeLong(settings.databaseId().getMostSignificantBits())
              .writeLong(settings.databaseId().getLeastSignificantBits())
              .writeInt(settings.memberId())
              .writeLong(writeCounter)
              .writeLong(incarnation)
              .writeLong(segmentSequence)
              .writeInt(term)
              .writeInt(votedFor)
              .writeByte(DISK_STATUSES.indexOf(diskStatus))
              .writeLong(logWriteCounter)
              .writeZero(Long.BYTES)
              .writeLong(firstSegmentSequence)
              .writeLong(origin.stateInode())
              .writeLong(origin.birthNanos());
          Deposit saved = deposit;
          body.writeBoolean(saved != null);
          if (saved != null) {
            body.writeInt(saved.holderId()).writeLong(saved.token());
            body.writeLong(saved.logWriteCounter()).writeLong(saved.unanimousIndex());
          }
        });
    marker.recordStateWrite(writeCounter);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
