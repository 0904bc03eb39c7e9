package dev.tidemark.replication.ratis;

import dev.tidemark.replication.LogSettings;
import java.io.ObjectInputFilter;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Translates {@link LogSettings} into the settings of Ratis. */
final class RatisConfiguration {
  private static final long MIN_SEGMENT_BYTES = 64 << 10;
  private static final long MAX_SEGMENT_BYTES = 64 << 20;

  private RatisConfiguration() {}

  static RaftProperties createProperties(LogSettings settings) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new TunedGrpc());
    GrpcConfigKeys.Server.setHost(properties, settings.listenAddress().getHostString());
    GrpcConfigKeys.Server.setPort(properties, settings.listenAddress().getPort());
    GrpcConfigKeys.setFlowControlWindow(properties, SizeInBytes.valueOf("8MB"));
    RaftServerConfigKeys.setStorageDir(properties, List.of(settings.directory().toFile()));

    TimeDuration timeout =
        TimeDuration.valueOf(settings.electionTimeout().toMillis(), TimeUnit.MILLISECONDS);
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, timeout);
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, timeout.multiply(2));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, timeout.multiply(2));
    // A paused server continues, and a new member may copy the store for hours.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.ONE_DAY);
    RaftServerConfigKeys.setStagingTimeout(properties, TimeDuration.ONE_MINUTE);

    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    long segmentBytes =
        Math.clamp(settings.retainedBytes() / 4, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(segmentBytes));
    RaftServerConfigKeys.Log.Appender.setRetryPolicy(properties, "1ms,10,100ms,100000000");
    RaftServerConfigKeys.Log.Appender.setInstallSnapshotEnabled(properties, false);
    RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf("256MB"));
    RaftServerConfigKeys.Write.setElementLimit(properties, 16384);
    // No request is ever repeated, so cached replies only take memory.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.ONE_SECOND.multiply(5));
    // For measurements: the system property tidemark.raft.KEY overrides the setting raft.KEY.
    for (String name : System.getProperties().stringPropertyNames()) {
      if (name.startsWith("tidemark.raft.")) {
        properties.set(name.substring("tidemark.".length()), System.getProperty(name));
      }
    }
    return properties;
  }

  static Parameters createParameters(LogSettings settings, Runnable directorySync) {
    Parameters parameters = new Parameters();
    parameters.put(TunedGrpc.DIRECTORY_SYNC_PARAMETER, directorySync, Runnable.class);
    LogSettings.Tls tls = settings.tls();
    if (tls != null) {
      GrpcConfigKeys.TLS.setConf(
          parameters, new GrpcTlsConfig(tls.keyManager(), tls.trustManager(), true));
    }
    return parameters;
  }

  /**
   * Stops Ratis from reading remote exceptions with Java serialization; it falls back to their
   * class names. A filter that the operator has set for the process stays in force instead.
   */
  static synchronized void forbidDeserialization() {
    if (ObjectInputFilter.Config.getSerialFilter() == null) {
      ObjectInputFilter.Config.setSerialFilter(
          _ ->
              isCalledByRatis()
                  ? ObjectInputFilter.Status.REJECTED
                  : ObjectInputFilter.Status.UNDECIDED);
    }
  }

  private static boolean isCalledByRatis() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(f -> f.getClassName().startsWith("org.apache.ratis.")));
  }
}
