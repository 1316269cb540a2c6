package dev.insitu.lab.simulator;

import dev.insitu.lab.history.History;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement;
import dev.insitu.reference.PartlyKnown;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Tells a history of every event that reaches a coordinator. */
final class ReceivedPushes implements World.Listener {
  private final World world;
  private final History history;
  private final LongSupplier clock;
  private final IdentityHashMap<Rule, Projection> columns = new IdentityHashMap<>();

  ReceivedPushes(World world, History history, LongSupplier clock) {
    this.world = world;
    this.history = history;
    this.clock = clock;
  }

  @Override
  public void received(CoordinatorMachine to, String from, Message message) {
    if (message instanceof Message.Relay relay) {
      received(to, relay.from(), relay.message());
    } else if (!statementsOf(message).isEmpty()) {
      statementsOf(message).forEach(it -> note(to, world.machine(from).location, it));
    }
  }

  private void note(CoordinatorMachine machine, String site, Statement statement) {
    if (statement instanceof Statement.Push push) {
      machine.coordinator().alertLog().ruleSet().held().all().stream()
          .filter(held -> held.lane() == push.lane())
          .findFirst()
          .ifPresent(
              held ->
                  history.received(
                      site,
                      readers(held.rule(), push),
                      doubters(held.rule(), site, push),
                      push,
                      clock.getAsLong()));
    }
  }

  private Predicate<Rule> readers(Rule ofLane, Statement.Push push) {
    return rule -> Lane.haveSameKeys(rule, ofLane) && push.columns().covers(columnsOf(rule));
  }

  private Predicate<Rule> doubters(Rule ofLane, String site, Statement.Push push) {
    PartlyKnown sent =
        new PartlyKnown(new Event(push.timeMs(), site, push.values()), push.columns().columns());
    return rule ->
        rule.stream().name().equals(ofLane.stream().name())
            && !push.columns().covers(columnsOf(rule))
            && Relevance.predicatesOf(rule.body()).anyMatch(sent::maySatisfy);
  }

  private synchronized Projection columnsOf(Rule rule) {
    return columns.computeIfAbsent(
        rule, unused -> new Projection(rule.key().toSend(Evaluator.of(rule).columns())));
  }

  private static List<Statement> statementsOf(Message message) {
    if (message instanceof Message.Reports reports) {
      return reports.statements();
    }
    return message instanceof Message.Restatements restated ? restated.statements() : List.of();
  }
}
