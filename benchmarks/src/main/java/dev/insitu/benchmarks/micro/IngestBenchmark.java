package dev.insitu.benchmarks.micro;

import dev.insitu.ingest.BatchFormat;
import dev.insitu.ingest.Intake;
import dev.insitu.ingest.file.Cells;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.rules.Event;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** One event's way from a request's body to the bytes of the site's log, without the disk. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@Fork(1)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
public class IngestBenchmark {
  private static final int EVENTS = 1_000;

  @Param({"NDJSON", "CSV"})
  public BatchFormat format;

  private final Intake intake = new Intake("s0", Traffic.CALLS, 0, 0);
  private byte[] body;

  @Setup
  public void writeBody() {
    boolean csv = format == BatchFormat.CSV;
    StringBuilder text =
        new StringBuilder(csv ? "time,caller,callee,duration,premium,abroad\n" : "");
    String line =
        csv
            ? "%s,%s,%s,%s,%s,%s\n"
            : """
            {"time":%s,"caller":"%s","callee":"%s","duration":%s,"premium":%s,"abroad":%s}
            """;
    for (Event call : Samples.calls(Scenario.ORDINARY, 75_000, EVENTS)) {
      StringBuilder cells = new StringBuilder().append(call.time());
      call.values().forEach(value -> Cells.append(cells.append(','), value));
      text.append(line.formatted((Object[]) cells.toString().split(",")));
    }
    body = text.toString().getBytes(StandardCharsets.UTF_8);
  }

  @Benchmark
  @OperationsPerInvocation(EVENTS)
  public byte[] decodeAndEncode() {
    return BatchCodec.encode(new Batch(intake.stream(), null, 0, format.decode(body, intake)));
  }
}
