package dev.insitu.node.replication;

import dev.insitu.node.replication.peers.Transport;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Every setting in which we depart from Ratis's defaults. */
public final class RatisOptions {
  /** The largest entry with its envelope. */
  public static final SizeInBytes RECORD_LIMIT =
      SizeInBytes.valueOf(RatisLog.MAX_ENTRY_BYTES + 4096L);

  public static final SizeInBytes FLOW_WINDOW = SizeInBytes.valueOf("4MB");
  public static final SizeInBytes SEGMENT_SIZE = SizeInBytes.valueOf("8MB");

  /** Ratis's own election timer is only a backstop: {@code Succession} normally acts first. */
  public static final long BACKSTOP_MIN_MS = 1000;

  public static final long BACKSTOP_MAX_MS = 1300;

  private static final String SHADED = "org.apache.ratis.thirdparty";

  /** Held because java.util.logging forgets the level of a logger that nobody refers to. */
  private static final Logger GRPC_LOGGER = Logger.getLogger(SHADED);

  private static boolean prepared;

  private RatisOptions() {}

  /** Sets what Ratis and gRPC read once for the whole process. Must precede any use of them. */
  static synchronized void prepareProcess() {
    if (prepared) {
      return;
    }
    prepared = true;
    // Both print a stack trace for every unreachable peer. We report what matters in a line.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.ratis", "off");
    GRPC_LOGGER.setLevel(Level.OFF);
    // The defaults grow with the machine's cores, which many nodes may share.
    System.getProperties().putIfAbsent(SHADED + ".io.netty.eventLoopThreads", "2");
    System.getProperties().putIfAbsent(SHADED + ".io.netty.allocator.numDirectArenas", "1");
    System.getProperties().putIfAbsent(SHADED + ".io.netty.allocator.numHeapArenas", "1");
    // Ratis would exit if its port is taken, and takes over uncaught exceptions as it loads.
    Thread.UncaughtExceptionHandler handler = Thread.getDefaultUncaughtExceptionHandler();
    ExitUtils.disableSystemExit();
    Thread.setDefaultUncaughtExceptionHandler(handler);
  }

  static RaftProperties of(LogSettings settings, Path storage) {
    RaftProperties properties = new RaftProperties();
    network(properties, settings);
    timing(properties, settings.profile() == LogSettings.Profile.LOCAL ? 250 : 500);
    storage(properties, storage);
    return properties;
  }

  private static void network(RaftProperties properties, LogSettings settings) {
    properties.set(RaftConfigKeys.Rpc.TYPE_KEY, Transport.Type.class.getName());
    GrpcConfigKeys.Server.setHost(properties, settings.listen().getHostString());
    GrpcConfigKeys.Server.setPort(properties, settings.listen().getPort());
    GrpcConfigKeys.setMessageSizeMax(properties, SizeInBytes.valueOf("6MB"));
    GrpcConfigKeys.setFlowControlWindow(properties, FLOW_WINDOW);
    Log.Appender.setBufferByteLimit(properties, RECORD_LIMIT);
    // A marker has no content to send, so a follower is only told where it lies.
    Log.Appender.setInstallSnapshotEnabled(properties, false);
    // Left on, each commit is followed by a second entry, with its own messages and fsyncs.
    Log.setLogMetadataEnabled(properties, false);
  }

  private static void timing(RaftProperties properties, long timeoutMs) {
    Rpc.setTimeoutMin(properties, milliseconds(timeoutMs));
    Rpc.setTimeoutMax(properties, milliseconds(timeoutMs + 150));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, milliseconds(BACKSTOP_MIN_MS));
    // By default, a server that was paused for a minute shuts down for good.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    // We never repeat a call id, and a replay would fill this cache with the whole log's answers.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, milliseconds(1000));
  }

  private static void storage(RaftProperties properties, Path storage) {
    RaftServerConfigKeys.setStorageDir(properties, List.of(storage.toFile()));
    Log.setSegmentSizeMax(properties, SEGMENT_SIZE);
    Log.setPreallocatedSize(properties, SizeInBytes.ONE_MB);
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(RECORD_LIMIT.getSize() + 8));
    Log.setSegmentCacheNumMax(properties, 1);
    Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf("16MB"));
    Log.setQueueByteLimit(properties, SizeInBytes.valueOf("48MB"));
    // The log refuses a second writer, even while the first is only returning.
    RaftServerConfigKeys.ThreadPool.setServerCached(properties, false);
    RaftServerConfigKeys.ThreadPool.setServerSize(properties, 1);
    // A member that is down must not keep the others from trimming.
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgeGap(properties, 1);
  }

  private static TimeDuration milliseconds(long count) {
    return TimeDuration.valueOf(count, TimeUnit.MILLISECONDS);
  }
}
