package dev.tidemark.client.blocking;

import dev.tidemark.base.ClassInitializer;

/**
 * Runs the static initializers of the client's classes in {@code connect()}, not at their first
 * use; see {@link ClassInitializer}. {@code ClassInitializationTest} checks that the list is
 * complete. Thread-safe.
 */
public final class StaticInitializers {
  /** Names, because most are not accessible. {@code $1} is javac's table for an enum switch. */
  private static final String CLASS_NAMES =
      """
      base.Escapes
      base.ProgressMeter
      base.Units
      base.concurrent.CompletionWaiter
      base.concurrent.ParallelLoop
      client.FetchHint
      client.Isolation
      client.NodeCache
      client.Priority
      client.References
      client.TidemarkClientBuilder
      client.WaitListener$Cause
      client.blocking.BlobInputStream
      client.blocking.BlockingBlobUpload
      client.blocking.BlockingBlobUpload$State
      client.blocking.BlockingReadTransaction
      client.blocking.BlockingTransaction
      client.blocking.CallGuard
      client.blocking.ChunkUploader
      client.blocking.ListenerQueue
      client.blocking.PlainAttempt
      client.blocking.RetryDetector
      client.blocking.TransactionAdmission
      client.blocking.TransactionMonitor
      client.blocking.TransactionRunner
      client.blocking.UndoWriter
      client.blocking.VirtualThreadQueue
      client.cache.BackgroundQueue
      client.cache.BackgroundSync
      client.cache.CacheSlot
      client.cache.LogState
      client.cache.NativeMemory$Libc
      client.cache.ObjectCaches
      client.cache.RecordHeader
      client.cache.SharedThreads
      client.cache.SlotMemory
      client.commit.CommitOperation$Repetition
      client.core.RetryBudget
      client.internal.CallerProgress
      client.internal.ProtectedRestorer
      client.internal.TransactionCaller
      client.read.ByteLimit
      client.session.ClusterBinding
      client.session.ErrorRecovery
      client.session.Handshake
      client.session.Heartbeat
      client.session.Lease
      client.session.LinkManager
      client.session.LockRequests$Kind
      client.session.LockWaits
      client.session.MessageDispatcher
      client.session.Operation
      client.session.OverloadLimiter
      client.session.Preloader
      client.session.ReadReporter
      client.session.Rebalancer
      client.session.Refusals$1
      client.session.RoundTripProbe
      client.session.ServerSelector
      client.session.Session
      protocol.AddedReferences
      protocol.ClusterIdentity
      protocol.CommitFilter
      protocol.CommitRecord
      protocol.CommitRecord$Field
      protocol.CommitTime
      protocol.Compression
      protocol.ErrorCode
      protocol.GarbageOptions
      protocol.GarbageReport$Phase
      protocol.ImportMarker
      protocol.InvalidationReader
      protocol.Limits
      protocol.Lz4Library
      protocol.Message$AllocateOids
      protocol.Message$Reserve
      protocol.Message$Verdict
      protocol.ObjectKind
      protocol.OidGaps
      protocol.OidPools
      protocol.RequestSize
      protocol.ReservedLabels
      protocol.ZodbRecords
      protocol.stream.FlowLimits
      protocol.stream.TransferSink
      protocol.wire.Lane
      protocol.wire.MaintenanceCodec
      protocol.wire.MessageDecoder
      protocol.wire.MessageDecoder$1
      protocol.wire.MessageType
      protocol.wire.Preamble
      protocol.wire.TaggedFields
      protocol.wire.TaggedFields$Tag
      transport.discovery.ClusterSurvey
      transport.socket.CarrierPinning
      transport.socket.ConnectionMemory
      transport.socket.CpuBudget
      transport.socket.CpuContention
      transport.socket.EventLoop
      transport.socket.InlineScheduler
      transport.socket.ReplyPoller
      transport.socket.SocketConnection
      transport.socket.SocketDialer
      transport.socket.SocketDialer$HostResolver
      transport.socket.SocketTables
      transport.socket.SocketTransport
      transport.tls.PeerMonitor
      transport.tls.Revocations
      transport.tls.Role
      transport.tls.ServerCertificateChecks$1
      transport.tls.TlsEngines
      tree.DependentReads
      tree.EntryField
      tree.EntryField$Part
      tree.KeyInterval
      tree.KeyOperations
      tree.KeyOperations$Kind
      tree.MapChanges
      tree.MapWrite
      tree.MapWrite$Action
      tree.NodeCodec
      tree.OverlayView
      tree.TreeEntry
      tree.TreeNode
      tree.TreeNode$1
      tree.TreeUpdate$1
      tree.UpdateEstimate$Change
      tree.WriteSet
      tree.WriteSet$1
      tree.WrittenMap
      tree.WrittenMap$Scope
      """;

  /** The classes of libraries that the client can reach (experiments/class-initializers). */
  private static final String LIBRARY_CLASS_NAMES =
      """
      it.unimi.dsi.fastutil.Arrays
      it.unimi.dsi.fastutil.Hash
      it.unimi.dsi.fastutil.ints.Int2ObjectMaps
      it.unimi.dsi.fastutil.ints.IntArrayList
      it.unimi.dsi.fastutil.ints.IntArrays
      it.unimi.dsi.fastutil.ints.IntComparators
      it.unimi.dsi.fastutil.ints.IntIterators
      it.unimi.dsi.fastutil.ints.IntSets
      it.unimi.dsi.fastutil.longs.Long2IntMaps
      it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap
      it.unimi.dsi.fastutil.longs.Long2LongMaps
      it.unimi.dsi.fastutil.longs.Long2ObjectMaps
      it.unimi.dsi.fastutil.longs.LongArrayList
      it.unimi.dsi.fastutil.longs.LongArrayList$Spliterator
      it.unimi.dsi.fastutil.longs.LongArraySet$Spliterator
      it.unimi.dsi.fastutil.longs.LongArrays
      it.unimi.dsi.fastutil.longs.LongComparators
      it.unimi.dsi.fastutil.longs.LongImmutableList
      it.unimi.dsi.fastutil.longs.LongImmutableList$Spliterator
      it.unimi.dsi.fastutil.longs.LongIterators
      it.unimi.dsi.fastutil.longs.LongSets
      it.unimi.dsi.fastutil.longs.LongSpliterators
      it.unimi.dsi.fastutil.objects.ObjectArrays
      it.unimi.dsi.fastutil.objects.ObjectIterators
      it.unimi.dsi.fastutil.objects.ObjectSets
      net.jpountz.lz4.LZ4JavaSafeFastDecompressor
      net.jpountz.lz4.LZ4SafeUtils
      net.jpountz.lz4.LZ4Utils
      net.jpountz.util.SafeUtils
      net.jpountz.util.Utils
      org.roaringbitmap.ArrayContainer
      org.roaringbitmap.BitmapContainer
      org.roaringbitmap.ConstantMemoryContainerAppender
      org.roaringbitmap.Container
      org.roaringbitmap.ContainerAppender
      org.roaringbitmap.RoaringArray
      org.roaringbitmap.RoaringBitmap
      org.roaringbitmap.RunContainer
      org.roaringbitmap.buffer.ImmutableRoaringBitmap
      org.roaringbitmap.buffer.MappeableArrayContainer
      org.roaringbitmap.buffer.MappeableBitmapContainer
      org.roaringbitmap.buffer.MappeableContainer
      org.roaringbitmap.buffer.MappeableRunContainer
      """;

  private StaticInitializers() {}

  public static void initializeClasses() {
    Class<?> user = StaticInitializers.class;
    String prefix = user.getPackageName().replaceFirst("client\\.blocking$", "");
    ClassInitializer.initializeClasses(user, prefix, CLASS_NAMES);
    ClassInitializer.initializeClasses(user, "", LIBRARY_CLASS_NAMES);
  }
}
