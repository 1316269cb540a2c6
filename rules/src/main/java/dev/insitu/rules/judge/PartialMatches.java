package dev.insitu.rules.judge;

import dev.insitu.rules.Event;
import dev.insitu.rules.Row;
import dev.insitu.rules.WorkBudget;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers the partial matches among some events, in the order of their {@link StepGraph}'s nodes. A
 * node that remembers an event has one for each event, and any other has just one.
 */
final class PartialMatches {
  /** The one that has taken no step. */
  static final int START = 0;

  private final StepGraph graph;
  private final List<Event> events;
  private final WorkBudget work;
  private final int[] firsts;

  PartialMatches(StepGraph graph, List<Event> events, WorkBudget work) {
    this.graph = graph;
    this.events = events;
    this.work = work;
    firsts = new int[graph.nodes.size()];
    for (int node = 1; node < firsts.length; node++) {
      firsts[node] =
          Math.addExact(
              firsts[node - 1], graph.nodes.get(node - 1).remembers() ? events.size() : 1);
    }
  }

  /** From this number on they have taken every step. */
  int firstWhole() {
    return firsts[firsts.length - 1];
  }

  StepGraph.Node nodeOf(int partial) {
    return graph.nodes.get(indexOf(partial));
  }

  /** The first number of its node. */
  int firstOfNode(int partial) {
    return firsts[indexOf(partial)];
  }

  int firstOfStage(int partial) {
    return firsts[nodeOf(partial).firstOfStage()];
  }

  private int indexOf(int partial) {
    int found = Arrays.binarySearch(firsts, partial);
    return found >= 0 ? found : -found - 2;
  }

  /** Whether an event compares as the test asks with the one that the partial match remembers. */
  boolean compares(int partial, StepGraph.Test test, Event event) {
    for (StepGraph.Comparison comparison : test.comparisons()) {
      work.charge(comparison.units());
      Event remembered = events.get(partial - firstOfNode(partial));
      if (!comparison
          .test()
          .holds(
              comparison.swapped()
                  ? new Row.Pair(remembered, event)
                  : new Row.Pair(event, remembered))) {
        return false;
      }
    }
    return true;
  }

  /** What it becomes when the event at a position makes a move. */
  int after(int partial, StepGraph.Move move, int position) {
    int remembered = move.isRemembered() ? position : partial - firstOfNode(partial);
    return firsts[move.target()] + (graph.nodes.get(move.target()).remembers() ? remembered : 0);
  }
}
