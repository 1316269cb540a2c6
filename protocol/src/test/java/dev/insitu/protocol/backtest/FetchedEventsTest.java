package dev.insitu.protocol.backtest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FetchedEventsTest {
  private static final int WIDTH = 300;
  private static final int[] SENT = {7};
  private static final int COUNT = 50_000;
  private static final Rule RULE =
      Script.parse(
              IntStream.range(1, WIDTH)
                      .mapToObj(i -> ", c" + i + " INT NULL")
                      .collect(joining("", "CREATE STREAM s (k TEXT", ");"))
                  + "CREATE RULE r ON s PARTITION BY k WITHIN 1 MINUTE HAVING SUM(c7) > 9;")
          .rules()
          .get(0);

  @Test
  void unpackingTakesHeapOnlyForTheColumnsAndEventsThatAreWanted() {
    List<Value> values = new ArrayList<>(Collections.nCopies(WIDTH, Value.ABSENT));
    values.set(0, new Value.Text("key"));
    values.set(7, new Value.Int(60));
    Event event = new Event(5, "s0", values);
    FetchedEvents packed = new FetchedEvents();
    IntStream.range(0, 10 * COUNT).forEach(seq -> packed.add(seq, event, SENT));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long bytes = -threads.getCurrentThreadAllocatedBytes();
    List<Command.Exhibit> unpacked =
        FetchedEvents.unpack(packed.under("key"), "s0", RULE, SENT, COUNT);
    bytes += threads.getCurrentThreadAllocatedBytes();

    assertThat(unpacked).hasSize(COUNT).endsWith(new Command.Exhibit(COUNT - 1, event));
    assertThat(bytes / COUNT).as("less than the references of a full row").isLessThan(2 * WIDTH);
  }
}
