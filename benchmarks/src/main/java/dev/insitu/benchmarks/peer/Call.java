package dev.insitu.benchmarks.peer;

import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;

/** A call as Flink moves it between tasks. Public fields get its fast serializer. */
public final class Call {
  public long timeMs;
  public String site = "";
  public String caller = "";
  public String callee = "";
  public long seconds;
  public double premium;
  public double abroad;

  /** A column that stayed at its site keeps its default, with which no example rule holds. */
  static Call of(String site, Statement.Push push, int keyColumn) {
    List<Value> values = new ArrayList<>(push.values());
    values.set(keyColumn, new Value.Text(push.key()));
    Call call = new Call();
    call.timeMs = push.timeMs();
    call.site = site;
    call.caller = values.get(0) instanceof Value.Text it ? it.text() : "";
    call.callee = values.get(1) instanceof Value.Text it ? it.text() : "";
    call.seconds = values.get(2) instanceof Value.Int it ? it.number() : 0;
    call.premium = values.get(3) instanceof Value.Chance it ? it.probability() : 0;
    call.abroad = values.get(4) instanceof Value.Chance it ? it.probability() : 0;
    return call;
  }

  Event toEvent() {
    return new Event(
        timeMs,
        site,
        List.of(
            new Value.Text(caller),
            new Value.Text(callee),
            new Value.Int(seconds),
            new Value.Chance(premium),
            new Value.Chance(abroad)));
  }
}
