package dev.tidemark.server.copy;

import module java.base;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Write;
import dev.tidemark.protocol.io.Disk;
import dev.tidemark.protocol.io.FileTrees;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.storage.segment.SegmentObjectStore;

/**
 * A copy source that omits the payloads that the receiver has from another source. It counts the
 * bytes of that protocol. {@link CopyDownload} verifies each rebuilt chunk by its digest.
 */
public final class PayloadReuse implements CopySource {
  private static final int WRITE_COUNT = 50_000;
  private static final int MIN_HEADER_BYTES = 36;

  private record Range(int offset, int length) {}

  private record Location(Path file, Range range) {}

  private final CopySource source;
  private final Map<ByteBuffer, Location> locationsByDigest = new HashMap<>();
  private final AtomicLong sentBytes = new AtomicLong();

  private PayloadReuse(CopySource source, List<Path> presentFiles) throws IOException {
    this.source = source;
    for (Path file : presentFiles) {
      byte[] content = Files.readAllBytes(file);
      for (Range range : findPayloads(content)) {
        locationsByDigest.put(computeDigest(content, range), new Location(file, range));
      }
    }
  }

  @Override
  public Export createExport(ExportRequest request) {
    return source.createExport(request);
  }

  @Override
  public void releaseExport(UUID exportId) {
    source.releaseExport(exportId);
  }

  @Override
  public byte[] readChunk(ChunkRequest request) {
    byte[] reply = source.readChunk(request);
    sentBytes.addAndGet(reply.length);
    for (Range range : locationsByDigest.isEmpty() ? List.<Range>of() : findPayloads(reply)) {
      sentBytes.addAndGet(Chunks.DIGEST_BYTES);
      Location location = locationsByDigest.get(computeDigest(reply, range));
      if (location != null) {
        sentBytes.addAndGet(-range.length());
        try (RandomAccessFile file = new RandomAccessFile(location.file().toFile(), "r")) {
          file.seek(location.range().offset());
          file.readFully(reply, range.offset(), range.length());
        } catch (IOException failure) {
          throw new UncheckedIOException(failure);
        }
      }
    }
    return reply;
  }

  /** Finds record headers by their checksums, since a chunk may begin within a record. */
  private static List<Range> findPayloads(byte[] content) {
    List<Range> payloads = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.wrap(content);
    for (int offset = 0; offset + MIN_HEADER_BYTES + Long.BYTES < content.length; ) {
      int headerBytes = MIN_HEADER_BYTES + (buffer.getLong(offset + 12) < 0 ? Long.BYTES : 0);
      int length = buffer.getInt(offset + 8);
      CRC32C checksum = new CRC32C();
      checksum.update(content, offset + Integer.BYTES, headerBytes - Integer.BYTES);
      if (length > 0
          && length <= content.length - offset - headerBytes
          && buffer.getInt(offset) == (int) checksum.getValue()) {
        payloads.add(new Range(offset + headerBytes, length));
        offset += headerBytes + length;
      } else {
        offset++;
      }
    }
    return payloads;
  }

  private static ByteBuffer computeDigest(byte[] content, Range range) {
    byte[] payload = Arrays.copyOfRange(content, range.offset(), range.offset() + range.length());
    return ByteBuffer.wrap(Chunks.computeDigest(payload, 0));
  }

  private static CopySource createSource(Path directory, int meanBytes, boolean backedUp)
      throws IOException {
    Path objects = directory.resolve("objects");
    SplittableRandom random = new SplittableRandom(1);
    try (var store = SegmentObjectStore.open(directory.resolve("store"))) {
      for (int tid = 1; tid <= WRITE_COUNT; tid++) {
        byte[] data = new byte[meanBytes / 2 + random.nextInt(meanBytes)];
        random.nextBytes(data);
        long oid = random.nextInt(5) == 0 ? random.nextInt(tid) : tid;
        store.apply(tid, List.of(new Write(oid, Write.BLIND, Envelope.encode(data, new long[0]))));
        if (backedUp && tid == WRITE_COUNT / 10) {
          store.exportTo(directory.resolve("backup"));
        }
      }
      store.exportTo(objects);
    }
    CopyExports.Exporter exporter =
        new CopyExports.Exporter() {
          @Override
          public LogPosition exportState(Path root) throws IOException {
            Files.move(objects, root.resolve("objects"));
            return new LogPosition(1, 1);
          }

          @Override
          public Runnable retainLogFrom(long index) {
            return () -> {};
          }
        };
    return new CopyExports(Disk.SYSTEM, directory.resolve("exports"), exporter, Long.MAX_VALUE);
  }

  /** Copies {@code fraction} of the export, and returns the export's size. */
  private static long copyExport(CopySource source, Path target, double fraction) throws IOException {
    Export export = source.createExport(new ExportRequest(1, 0));
    long totalBytes = export.files().stream().mapToLong(ExportedFile::sizeBytes).sum();
    LongConsumer listener =
        copiedBytes -> {
          if (copiedBytes > fraction * totalBytes) {
            throw new CancellationException();
          }
        };
    CopyDownload download = new CopyDownload(Disk.SYSTEM, source, export, target, listener);
    download.prepareDirectory();
    try {
      download.copyFiles();
    } catch (CancellationException _) {
      // The source has failed.
    }
    return totalBytes;
  }

  private static long measureHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  /** Takes an empty directory and the mean object size in bytes. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    int meanBytes = Integer.parseInt(arguments[1]);
    Path partial = directory.resolve("partial");
    copyExport(createSource(directory.resolve("first"), meanBytes, true), partial, 0.8);
    CopySource second = createSource(directory.resolve("second"), meanBytes, false);
    List<Path> presentFiles = FileTrees.listFiles(partial);
    long partialBytes = presentFiles.stream().mapToLong(file -> file.toFile().length()).sum();

    long initialHeapBytes = measureHeapBytes();
    PayloadReuse reuse = new PayloadReuse(second, presentFiles);
    long indexBytes = measureHeapBytes() - initialHeapBytes;
    long totalBytes = copyExport(reuse, directory.resolve("rebuilt"), 1);
    PayloadReuse baseline = new PayloadReuse(second, List.of());
    copyExport(baseline, partial, 1);

    System.out.printf(
        "sent without reuse %d%%, with reuse %d%%; peak disk %d%%; heap %d bytes per record%n",
        100 * baseline.sentBytes.get() / totalBytes,
        100 * reuse.sentBytes.get() / totalBytes,
        100 * (partialBytes + totalBytes) / totalBytes,
        indexBytes / reuse.locationsByDigest.size());
  }
}
