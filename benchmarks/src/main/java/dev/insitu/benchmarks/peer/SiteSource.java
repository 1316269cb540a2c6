package dev.insitu.benchmarks.peer;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.apache.flink.streaming.api.functions.source.legacy.RichParallelSourceFunction;
import org.apache.flink.streaming.api.watermark.Watermark;

/** Each of its tasks takes one site's connection. A frame closes a beat, and so is a watermark. */
final class SiteSource extends RichParallelSourceFunction<Call> {
  private static final long serialVersionUID = 1;

  private final int keyColumn;

  SiteSource(int keyColumn) {
    this.keyColumn = keyColumn;
  }

  @Override
  public void run(SourceContext<Call> out) throws IOException {
    String site = "s" + getRuntimeContext().getTaskInfo().getIndexOfThisSubtask();
    LinkDecoder decoder = new LinkDecoder(Topology.DEFAULT_BEAT_MS);
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      System.out.println(FlinkJob.LISTENING + " " + site + " " + listener.getLocalPort());
      DataInputStream in = new DataInputStream(listener.accept().getInputStream());
      while (true) {
        Message.Reports beat = (Message.Reports) decoder.decode(in.readNBytes(in.readInt()));
        synchronized (out.getCheckpointLock()) {
          for (Statement push : beat.statements()) {
            Call call = Call.of(site, (Statement.Push) push, keyColumn);
            out.collectWithTimestamp(call, call.timeMs);
          }
          out.emitWatermark(new Watermark(beat.closedBeat() * Topology.DEFAULT_BEAT_MS));
        }
      }
    }
  }

  /** The job ends with its process. */
  @Override
  public void cancel() {}
}
