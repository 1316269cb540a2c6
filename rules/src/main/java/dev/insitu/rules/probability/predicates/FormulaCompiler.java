package dev.insitu.rules.probability.predicates;

import dev.insitu.rules.Predicate;
import dev.insitu.rules.Schema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns a clause into a {@link Formula}. Parts that share no unsettled column are independent.
 * Where a clause doesn't fall into such parts, the column that links most others is settled, and
 * the rest is compiled again. This is the decomposition tree of Olteanu, Huang and Koch (ICDE
 * 2010).
 */
final class FormulaCompiler {
  /** Each settled column doubles an event's cost at least, so a rule with more is refused. */
  private static final int MOST_SETTLED = 20;

  private final Schema stream;
  private final Map<List<Object>, OutcomeMask.Table> tables = new HashMap<>();

  FormulaCompiler(Schema stream) {
    this.stream = stream;
  }

  /** The tables that the formulas compiled so far keep in a world. */
  List<OutcomeMask.Table> tables() {
    return List.copyOf(tables.values());
  }

  Formula compile(Clause clause, BitSet settled) {
    BitSet open = unsettled(clause, settled);
    if (open.isEmpty()) {
      return new Formula.Certain(clause.condition(), clause.tests());
    }
    if (clause instanceof Clause.Test test && test.predicate() instanceof Predicate.IsTrue flag) {
      return new Formula.Flag(flag.column(), test.wanted());
    }
    if (settled.cardinality() > MOST_SETTLED) {
      // A good shape takes long to find, and only the cost of this one will ever be read.
      Formula all = new Formula.Certain(clause.condition(), clause.tests());
      for (int column : open.stream().toArray()) {
        all = new Formula.Expand(column, all);
      }
      return all;
    }
    if (clause instanceof Clause.Junction junction) {
      List<List<Clause>> groups = independentGroups(junction, settled);
      if (groups.size() > 1) {
        return join(junction.needsAll(), groups, settled);
      }
    }
    int column = mostLinked(clause, open);
    BitSet more = (BitSet) settled.clone();
    more.set(column);
    Formula oneByOne = new Formula.Expand(column, compile(clause, more));
    return open.cardinality() == 1 && !settled.isEmpty() && !isBoolean(column)
        ? new Formula.Sweep(column, mask(clause, column), oneByOne)
        : oneByOne;
  }

  private Formula join(boolean needsAll, List<List<Clause>> groups, BitSet settled) {
    if (groups.size() == 1) {
      return compile(Clause.join(needsAll, groups.get(0)), settled);
    }
    int middle = groups.size() / 2;
    return new Formula.Join(
        join(needsAll, groups.subList(0, middle), settled),
        needsAll,
        join(needsAll, groups.subList(middle, groups.size()), settled));
  }

  /** The parts that need no chances come first, as they are cheap and often decide. */
  private static List<List<Clause>> independentGroups(Clause.Junction junction, BitSet settled) {
    List<Clause> certain = new ArrayList<>();
    List<List<Clause>> groups = new ArrayList<>();
    List<BitSet> columns = new ArrayList<>();
    BitSet seen = new BitSet();
    for (Clause part : junction.parts()) {
      BitSet open = unsettled(part, settled);
      if (open.isEmpty()) {
        certain.add(part);
        continue;
      }
      List<Clause> group = new ArrayList<>();
      boolean isLinked = seen.intersects(open);
      seen.or(open);
      for (int i = groups.size() - 1; isLinked && i >= 0; i--) {
        if (columns.get(i).intersects(open)) {
          open.or(columns.remove(i));
          group.addAll(groups.remove(i));
        }
      }
      group.add(part);
      groups.add(group);
      columns.add(open);
    }
    if (!certain.isEmpty()) {
      groups.add(0, certain);
    }
    return groups;
  }

  /** The last column with many outcomes is kept back, since a sweep takes them all at once. */
  private int mostLinked(Clause clause, BitSet open) {
    List<Clause> parts = clause instanceof Clause.Junction junction ? junction.parts() : List.of();
    boolean onlyBooleans =
        open.cardinality() > 1 && open.stream().filter(column -> !isBoolean(column)).count() == 1;
    int best = -1;
    long mostLinks = -1;
    for (int column : open.stream().toArray()) {
      long links = 0;
      for (Clause part : parts) {
        links += part.reads().get(column) ? part.reads().cardinality() - 1 : 0;
      }
      if (links > mostLinks && (!onlyBooleans || isBoolean(column))) {
        best = column;
        mostLinks = links;
      }
    }
    return best;
  }

  private OutcomeMask mask(Clause clause, int column) {
    if (!clause.reads().get(column)) {
      return new OutcomeMask.Constant(clause.condition(), clause.tests());
    }
    if (clause instanceof Clause.Junction junction && clause.reads().cardinality() > 1) {
      List<OutcomeMask> parts = junction.parts().stream().map(part -> mask(part, column)).toList();
      return new OutcomeMask.Junction(
          junction.needsAll(), parts, parts.stream().mapToInt(OutcomeMask::tests).sum());
    }
    int other = clause.reads().stream().filter(read -> read != column).findAny().orElse(column);
    boolean isKept = clause.reads().cardinality() <= 2;
    int slot = tables.size();
    return tables.computeIfAbsent(
        List.of(clause, column),
        unknown ->
            new OutcomeMask.Table(slot, column, other, isKept, clause.condition(), clause.tests()));
  }

  private static BitSet unsettled(Clause clause, BitSet settled) {
    BitSet open = (BitSet) clause.reads().clone();
    open.andNot(settled);
    return open;
  }

  private boolean isBoolean(int column) {
    return stream.columns().get(column).type() == Schema.Type.UNCERTAIN_BOOLEAN;
  }
}
