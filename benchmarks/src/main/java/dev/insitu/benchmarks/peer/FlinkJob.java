package dev.insitu.benchmarks.peer;

import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * The centre of the centralized peer: Flink in one process. It prints a line for each port that it
 * listens on and for each alert.
 */
public final class FlinkJob {
  static final String LISTENING = "listening";
  static final String ALERT = "alert";
  private static final long FLUSH_MS = 10;

  private FlinkJob() {}

  /** Takes the rules file, the number of sites, and the parallelism. */
  public static void main(String[] arguments) throws Exception {
    String script = Files.readString(Path.of(arguments[0]));
    List<Rule> rules = Script.parse(script).rules();
    StreamExecutionEnvironment flink =
        StreamExecutionEnvironment.createLocalEnvironment(Integer.parseInt(arguments[2]));
    flink.getConfig().enableObjectReuse();
    flink.setBufferTimeout(FLUSH_MS);
    DataStream<Call> calls =
        flink
            .addSource(new SiteSource(rules.get(0).keyColumn()))
            .setParallelism(Integer.parseInt(arguments[1]));
    for (int column : rules.stream().mapToInt(Rule::keyColumn).distinct().toArray()) {
      calls
          .keyBy(call -> column == 0 ? call.caller : call.callee)
          .process(new RuleFunction(script, column))
          .print()
          .setParallelism(1);
    }
    flink.execute("rules");
  }
}
