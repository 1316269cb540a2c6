package dev.insitu.replication.jraft;

import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.JRaftSignalHandler;
import com.alipay.sofa.jraft.util.SPI;
import java.util.Map;

/** What SOFAJRaft reads once for the whole process: system properties and META-INF/services. */
public final class ProcessSetup {
  private ProcessSetup() {}

  /** Must precede any use of the library. */
  static void setProperties() {
    Map.of(
            // It prints a line for every failed call. We report what matters ourselves.
            "org.slf4j.simpleLogger.log.com.alipay.sofa.jraft", "off",
            // Its pools grow with the machine's cores, which many nodes may share.
            "jraft.available_processors", "1",
            "jraft.append.entries.threads.send", "2",
            // By default each thread keeps up to 256 send buffers of any size.
            "jraft.max_collector_size_per_thread", "0")
        .forEach(System.getProperties()::putIfAbsent);
  }

  /** Takes the place of the library's own transport, whose TLS can't check a member's name. */
  @SPI(priority = 1)
  public static final class Transport implements RaftRpcFactory {
    @Override
    public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
      return new OutgoingCalls();
    }

    @Override
    public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
      throw new UnsupportedOperationException("calls arrive by way of IncomingCalls");
    }

    @Override
    public void registerProtobufSerializer(String className, Object... arguments) {}
  }

  /**
   * The library would take over SIGUSR2, by which the JVM suspends threads for its profiler, and
   * write files into the working directory at each. It does not if a handler fails to load.
   */
  public static final class NoSignalHandler implements JRaftSignalHandler {
    public NoSignalHandler() {
      throw new UnsupportedOperationException("SIGUSR2 belongs to the JVM");
    }

    @Override
    public void handle(String signal) {}
  }
}
