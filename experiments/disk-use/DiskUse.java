import dev.tidemark.base.io.Disk;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.storage.segment.SegmentSettings;
import dev.tidemark.storage.segment.StoreEnvironment;
import dev.tidemark.testing.MemoryDisk;
import java.lang.reflect.Proxy;

// The real store at 1:40,000 of a database of 1.5 TB with 1.13 TB of history (journal/disk-use.md).
// Usage: java -cp "$(bin/build)/*" DiskUse.java DISK_TB SKEW
// A write goes to the object of rank OBJECT_COUNT * random^SKEW, so a SKEW of 1 is uniform.
static final int OBJECT_COUNT = 7500;
static final int RETAINED_COUNT = OBJECT_COUNT * 113 / 150;
static final int PERIOD_COUNT = 4;

void main(String[] arguments) throws IOException {
  byte[] envelope = Envelope.encode(new byte[5000], new long[0]);
  double bytesPerTerabyte = OBJECT_COUNT * (envelope.length + 36) / 1.5;
  long capacityBytes = (long) (Double.parseDouble(arguments[0]) * bytesPerTerabyte);
  double skew = Double.parseDouble(arguments[1]);
  Path directory = Path.of("/store");
  MemoryDisk memory = new MemoryDisk(1);
  AtomicLong usedBytes = new AtomicLong();
  // MemoryDisk's own capacity visits every file at every write.
  Disk disk =
      (Disk)
          Proxy.newProxyInstance(
              Disk.class.getClassLoader(),
              new Class<?>[] {Disk.class},
              (_, method, values) ->
                  method.getName().equals("getUsableBytes")
                      ? capacityBytes - usedBytes.get()
                      : method.invoke(memory, values));
  SegmentSettings settings =
      new SegmentSettings(0.4, 100_000, 64 << 10, 16 << 10, Duration.ZERO, Duration.ZERO);
  Random random = new Random(1);
  Map<Long, Long> sizesById = new HashMap<>();
  long peakBytes = 0;
  try (SegmentObjectStore store =
      SegmentObjectStore.open(
          StoreEnvironment.createDeterministic(disk, System::nanoTime), directory, settings)) {
    for (long tid = 1; tid <= OBJECT_COUNT + PERIOD_COUNT * RETAINED_COUNT; tid++) {
      long rank = (long) (OBJECT_COUNT * Math.pow(random.nextDouble(), skew));
      long oid = tid <= OBJECT_COUNT ? tid - 1 : rank * 7919 % OBJECT_COUNT;
      store.apply(tid, List.of(new Put(oid, envelope)));
      if (tid % 25 == 0) {
        store.setHorizon(tid - RETAINED_COUNT);
        do {
          store.sync();
          usedBytes.set(store.getSizeBytes());
          peakBytes = Math.max(peakBytes, usedBytes.get());
        } while (store.runBackgroundStep());
        for (Path file : memory.listDirectory(directory)) {
          String name = file.getFileName().toString();
          if (name.endsWith(".segment")) {
            sizesById.put(Long.parseLong(name, 0, 8, 16), memory.findStatus(file).sizeBytes());
          }
        }
      }
    }
  }
  double writtenTerabytes = sizesById.values().stream().mapToLong(size -> size).sum() / bytesPerTerabyte;
  IO.println(
      "disk %s TB, skew %s: peak %.2f TB, %.1f bytes written for each committed one, at least"
          .formatted(
              arguments[0],
              arguments[1],
              peakBytes / bytesPerTerabyte,
              (writtenTerabytes - 1.5) / (PERIOD_COUNT * 1.13)));
}
