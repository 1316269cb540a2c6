package dev.insitu.benchmarks.peer;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.Stream;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/**
 * Judges the rules that share a key, in event time. A key's calls wait for the watermark of their
 * beat under one timer, and a key that has been silent for long enough is forgotten.
 */
final class RuleFunction extends KeyedProcessFunction<String, Call, String> {
  private static final long serialVersionUID = 1;
  private static final long BEAT_MS = Topology.DEFAULT_BEAT_MS;

  private final String script;
  private final int keyColumn;
  private transient List<KeyWindow.Judge> judges;
  private transient long memoryMs;
  private transient ValueState<Key> state;

  /** The heap backend keeps this as an object, so it is changed in place. */
  private static final class Key {
    final List<Event> waiting = new ArrayList<>(1);
    final KeyWindow[] windows;
    long newestMs;
    long expiryTimerMs;

    Key(int rules) {
      windows = Stream.generate(KeyWindow::new).limit(rules).toArray(KeyWindow[]::new);
    }
  }

  RuleFunction(String script, int keyColumn) {
    this.script = script;
    this.keyColumn = keyColumn;
  }

  @Override
  public void open(OpenContext context) {
    judges = new ArrayList<>();
    for (Rule rule : Script.parse(script).rules()) {
      if (rule.keyColumn() == keyColumn) {
        judges.add(new KeyWindow.Judge(rule, Evaluator.of(rule), Filter.of(rule).get(0)));
        memoryMs = Math.max(memoryMs, Math.max(rule.withinMs(), rule.quietMs()));
      }
    }
    state = getRuntimeContext().getState(new ValueStateDescriptor<>("key", Key.class));
  }

  @Override
  public void processElement(Call call, Context context, Collector<String> alerts)
      throws IOException {
    Key key = state.value();
    if (key == null) {
      key = new Key(judges.size());
      key.expiryTimerMs = call.timeMs + memoryMs;
      state.update(key);
      context.timerService().registerEventTimeTimer(key.expiryTimerMs);
    }
    key.waiting.add(call.toEvent());
    key.newestMs = Math.max(key.newestMs, call.timeMs);
    context.timerService().registerEventTimeTimer(-Math.floorDiv(-call.timeMs, BEAT_MS) * BEAT_MS);
  }

  @Override
  public void onTimer(long nowMs, OnTimerContext context, Collector<String> alerts)
      throws IOException {
    Key key = state.value();
    key.waiting.sort(Comparator.comparingLong(Event::time));
    int done = 0;
    while (done < key.waiting.size() && key.waiting.get(done).time() <= nowMs) {
      int from = done;
      long endMs = key.waiting.get(from).time();
      while (done < key.waiting.size() && key.waiting.get(done).time() == endMs) {
        done++;
      }
      judge(context.getCurrentKey(), key, key.waiting.subList(from, done), alerts);
    }
    key.waiting.subList(0, done).clear();
    if (nowMs >= key.newestMs + memoryMs) {
      state.clear();
    } else if (nowMs == key.expiryTimerMs) {
      key.expiryTimerMs = key.newestMs + memoryMs;
      context.timerService().registerEventTimeTimer(key.expiryTimerMs);
    }
  }

  private void judge(String name, Key key, List<Event> instant, Collector<String> alerts) {
    for (int i = 0; i < judges.size(); i++) {
      OptionalDouble probability = key.windows[i].advance(judges.get(i), instant);
      if (probability.isPresent()) {
        alerts.collect(
            "%s %s %s %d %s"
                .formatted(
                    FlinkJob.ALERT,
                    judges.get(i).rule().name(),
                    name,
                    instant.get(0).time(),
                    probability.getAsDouble()));
      }
    }
  }
}
