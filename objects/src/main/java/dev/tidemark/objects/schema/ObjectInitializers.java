package dev.tidemark.objects.schema;

import dev.tidemark.base.ClassInitializer;

/**
 * The classes of typed objects that have a static initializer; see {@link ClassInitializer}. {@code
 * ObjectInitializersTest} checks that the lists are complete. Thread-safe.
 */
public final class ObjectInitializers {
  /** {@code $1} is javac's table for an enum switch. */
  private static final String CLASS_NAMES =
      """
      BulkUpdate
      CollectionAdmin
      DeclarationChecker
      FeedDelivery
      IndexQuery$Condition
      MemberBatch
      ObjectCodec
      ObjectInspector
      ObjectSnapshot
      ObjectWriter
      PersistentCounter
      ProgressReporter
      Subscription
      ZonedTimestamp
      codec.Cbor
      codec.Cbor$1
      codec.Cbor$Kind
      codec.Encoded
      codec.InstantText
      expression.IndexDefinition$Kind
      expression.KeyEvaluator$1
      expression.KeyExpression
      expression.KeyExpression$1
      expression.KeyLayout
      expression.KeyOperator
      expression.StoredFields$1
      index.EntrySorter
      index.StoredCollection$State
      query.CountMap
      query.EntrySelection
      query.EntrySelection$Order
      schema.ReachableTypes
      schema.RecordShape
      schema.TypeIdentity
      text.SplitPatterns
      value.ByteArrays
      value.Codecs
      value.ContainerCodecs
      value.EntryValueCodec
      value.EntryValueCodec$1
      value.KeyCodec
      value.ObjectHeader
      value.RecordCodec
      value.RetainedFields
      value.ScalarCodec
      """;

  /** The classes of libraries that this module can reach (experiments/class-initializers). */
  private static final String LIBRARY_CLASS_NAMES =
      """
      com.github.benmanes.caffeine.cache.Async
      com.github.benmanes.caffeine.cache.BBHeader$ReadAndWriteCounterRef
      com.github.benmanes.caffeine.cache.BLCHeader$DrainStatusRef
      com.github.benmanes.caffeine.cache.BaseMpscLinkedArrayQueue
      com.github.benmanes.caffeine.cache.BoundedBuffer$RingBuffer
      com.github.benmanes.caffeine.cache.BoundedLocalCache
      com.github.benmanes.caffeine.cache.BoundedLocalCache$Access
      com.github.benmanes.caffeine.cache.Caffeine
      com.github.benmanes.caffeine.cache.Caffeine$Strength
      com.github.benmanes.caffeine.cache.DisabledBuffer
      com.github.benmanes.caffeine.cache.DisabledTicker
      com.github.benmanes.caffeine.cache.LocalCacheFactory
      com.github.benmanes.caffeine.cache.NodeFactory
      com.github.benmanes.caffeine.cache.RemovalCause
      com.github.benmanes.caffeine.cache.SingletonWeigher
      com.github.benmanes.caffeine.cache.StripedBuffer
      com.github.benmanes.caffeine.cache.UnboundedLocalCache
      com.github.benmanes.caffeine.cache.WindowClimber$ProbeEnding
      com.github.benmanes.caffeine.cache.stats.DisabledStatsCounter
      it.unimi.dsi.fastutil.bytes.ByteArrays
      it.unimi.dsi.fastutil.longs.LongLists
      it.unimi.dsi.fastutil.objects.ObjectOpenHashSet
      tools.jackson.core.Base64Variant$PaddingReadBehaviour
      tools.jackson.core.Base64Variants
      tools.jackson.core.ErrorReportConfiguration
      tools.jackson.core.JsonEncoding
      tools.jackson.core.JsonParser
      tools.jackson.core.JsonParser$NumberType
      tools.jackson.core.JsonToken
      tools.jackson.core.ObjectReadContext$Base
      tools.jackson.core.ObjectWriteContext$Base
      tools.jackson.core.StreamReadCapability
      tools.jackson.core.StreamReadConstraints
      tools.jackson.core.StreamReadFeature
      tools.jackson.core.StreamWriteCapability
      tools.jackson.core.StreamWriteConstraints
      tools.jackson.core.StreamWriteFeature
      tools.jackson.core.TokenStreamFactory
      tools.jackson.core.TokenStreamFactory$Feature
      tools.jackson.core.TokenStreamLocation
      tools.jackson.core.base.GeneratorBase
      tools.jackson.core.base.ParserMinimalBase
      tools.jackson.core.io.CharTypes
      tools.jackson.core.io.ContentReference
      tools.jackson.core.io.JsonStringEncoder
      tools.jackson.core.io.NumberInput
      tools.jackson.core.io.SerializedString
      tools.jackson.core.util.BufferRecycler
      tools.jackson.core.util.ByteArrayBuilder
      tools.jackson.core.util.InternCache
      tools.jackson.core.util.JsonRecyclerPools$ConcurrentDequePool
      tools.jackson.core.util.TextBuffer
      tools.jackson.core.util.VersionUtil
      tools.jackson.dataformat.cbor.CBORConstants
      tools.jackson.dataformat.cbor.CBORFactory
      tools.jackson.dataformat.cbor.CBORGenerator
      tools.jackson.dataformat.cbor.CBORParser
      tools.jackson.dataformat.cbor.CBORReadFeature
      tools.jackson.dataformat.cbor.CBORVarHandleUtil
      tools.jackson.dataformat.cbor.CBORWriteFeature
      """;

  /** These load the dictionaries of ICU4J, which only an application with a word index needs. */
  private static final String WORD_CLASS_NAMES =
      """
      Words
      text.SearchKeys
      text.TokenizedText
      text.TokenizerVersion
      text.UnicodeWords
      """;

  private ObjectInitializers() {}

  public static void initializeClasses() {
    initializeOwnClasses(CLASS_NAMES);
    ClassInitializer.initializeClasses(ObjectInitializers.class, "", LIBRARY_CLASS_NAMES);
  }

  public static void initializeWordClasses() {
    initializeOwnClasses(WORD_CLASS_NAMES);
  }

  private static void initializeOwnClasses(String classNames) {
    String prefix = ObjectInitializers.class.getPackageName().replaceFirst("schema$", "");
    ClassInitializer.initializeClasses(ObjectInitializers.class, prefix, classNames);
  }
}
