package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.segment.NodeMirrorRebuilder;
import dev.tidemark.storage.segment.NodeMirroringStore;
import dev.tidemark.storage.segment.NodeMirrors;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.TreeEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MirroredDiskAdmissionTest {
  private static final int AVAILABLE_BYTES = 1 << 20;
  private static final int KEY_COUNT = 100_000;
  private static final int LEAVES_PER_COMMIT = 20;

  @Test
  void burstOfPatchesFitsTheStoreAndTheMirror(@TempDir Path directory) throws IOException {
    try (SegmentObjectStore store = SegmentObjectStore.open(directory.resolve("objects"));
        ObjectStore mirroredStore =
            NodeMirrors.openOrBuildMirror(
                store, directory.resolve("mirror"), 0, () -> true, () -> {})) {
      ScriptedServer server = new ScriptedServer(256 << 20, 1 << 20, mirroredStore);
      ScriptedServer.Client client = server.connect();
      client.call(new Message.AllocateOids(1, 0));
      client.commit(
          CommitAdmissionTest.createWrite(1, 256, map -> map.reset(MapWrite.Action.CREATE)));
      assertThat(putKeys(client, 0, 1)).isInstanceOf(Message.Saved.class);
      server.freeBytes = ServerSettings.DEFAULTS.minFreeBytes() + AVAILABLE_BYTES;
      server.startNextTerm();
      mirroredStore.sync();
      long initialBytes = sumSegmentBytes(directory);

      int keyStep = KEY_COUNT / LEAVES_PER_COMMIT;
      Message reply = putKeys(client, 0, keyStep);
      for (int key = 1; key < keyStep && reply instanceof Message.Saved; key++) {
        reply = putKeys(client, key, keyStep);
      }

      assertThat(((Message.Refused) reply).code()).isEqualTo(ErrorCode.DISK_FULL);
      mirroredStore.sync();
      assertThat(sumSegmentBytes(directory) - initialBytes)
          .as("the bytes added to the store and the mirror")
          .isBetween(AVAILABLE_BYTES / 2L, (long) AVAILABLE_BYTES);
    }
  }

  @Test
  void onlyWritesOfMapsAreRefusedUntilTheMirrorIsRebuilt(@TempDir Path directory) {
    Path mirrorDirectory = directory.resolve("mirror");
    try (SegmentObjectStore store = SegmentObjectStore.open(directory.resolve("objects"));
        NodeMirroringStore mirroredStore =
            NodeMirrors.openOrBuildMirror(store, mirrorDirectory, 0, () -> true, () -> {});
        NodeMirrorRebuilder rebuilder =
            new NodeMirrorRebuilder(store, mirroredStore, mirrorDirectory, () -> true)) {
      ScriptedServer.Client client =
          new ScriptedServer(256 << 20, 1 << 20, mirroredStore).connect();
      client.call(new Message.AllocateOids(2, 0));
      client.commit(
          CommitAdmissionTest.createWrite(1, 256, map -> map.reset(MapWrite.Action.CREATE)));
      // The store then behaves as after a failed write to its mirror.
      mirroredStore.close();

      assertThat(putKeys(client, 0, KEY_COUNT))
          .isInstanceOfSatisfying(
              Message.Refused.class, refusal -> assertThat(refusal.reason()).contains("mirror"));
      Write check =
          CommitAdmissionTest.createWrite(1, 256, map -> map.checkCurrent(KeyInterval.ALL));
      assertThat(client.call(client.createCommit(check, ScriptedServer.write(2, Write.BLIND))))
          .isInstanceOf(Message.Saved.class);

      rebuilder.startChecks();
      await().atMost(Duration.ofMinutes(1)).until(() -> !mirroredStore.lacksNodeMirror());
      assertThat(putKeys(client, 0, KEY_COUNT)).isInstanceOf(Message.Saved.class);
    }
  }

  private static long sumSegmentBytes(Path directory) throws IOException {
    long sizeBytes = 0;
    for (Path storeDirectory : FileTrees.listEntries(directory)) {
      for (Path file : FileTrees.listEntries(storeDirectory)) {
        sizeBytes += file.toString().endsWith(".segment") ? Files.size(file) : 0;
      }
    }
    return sizeBytes;
  }

  private static Message putKeys(ScriptedServer.Client client, int firstKey, int keyStep) {
    Write write =
        CommitAdmissionTest.createWrite(
            1,
            256,
            map -> {
              for (int key = firstKey; key < KEY_COUNT; key += keyStep) {
                map.put(TreeEntry.ofKey(ByteBuffer.allocate(Integer.BYTES).putInt(key).array()));
              }
            });
    return client.call(client.createCommit(write));
  }
}
