package dev.insitu.rules.judge;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.EventBlock;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Judge;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.patterns.PatternEvaluator;
import java.util.BitSet;
import java.util.List;

/** Reads all events and columns of a {@link Rule.Judged} body, and never falls with more events. */
public final class JudgedEvaluator implements Evaluator {
  private final Evaluator relevance;
  private final Judge monotone;
  private final BitSet columns = new BitSet();

  public JudgedEvaluator(Rule rule, Rule.Judged body) {
    List<Rule.Step> tests =
        body.exact().relevance().stream().map(test -> new Rule.Step("", test)).toList();
    relevance = new PatternEvaluator(rule, new Rule.Pattern(tests));
    monotone = Judge.of(rule.settles() ? rule.envelope() : rule);
    body.exact().operands().map(Expressions::columns).forEach(columns::or);
  }

  @Override
  public boolean isRelevant(Event event) {
    return relevance.isRelevant(event);
  }

  @Override
  public long relevant(EventBlock block, long rows) {
    return relevance.relevant(block, rows);
  }

  @Override
  public BitSet columns() {
    return (BitSet) columns.clone();
  }

  @Override
  public double probability(List<Event> events, WorkBudget work) {
    return monotone.probability(events, work);
  }

  @Override
  public boolean isHit(List<Event> events, WorkBudget work) {
    return !events.isEmpty() && monotone.over(events, work).isHit(0, events.size());
  }
}
