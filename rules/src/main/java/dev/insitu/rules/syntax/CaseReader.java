package dev.insitu.rules.syntax;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Predicate.Literal;
import dev.insitu.rules.Predicate.Operand;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.rules.syntax.grammar.RulesParser.ArgumentsContext;
import dev.insitu.rules.syntax.grammar.RulesParser.BranchContext;
import dev.insitu.rules.syntax.grammar.RulesParser.ChoiceContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PrimaryContext;
import dev.insitu.rules.syntax.grammar.RulesParser.SumContext;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Reads CASE, and COALESCE as a CASE. */
final class CaseReader {
  /** COALESCE and BETWEEN repeat their operands, so nesting them doubles this at each level. */
  private static final int MOST_LEAVES = 500;

  private static final Literal MISSING = new Literal(Value.ABSENT);

  /** Its value is null for NULL. */
  private record Branch(Predicate when, @Nullable Typed value) {}

  private final Scope scope;
  private final ExpressionReader expressions;
  private final PredicateReader predicates;

  CaseReader(Scope scope, ExpressionReader expressions) {
    this.scope = scope;
    this.expressions = expressions;
    this.predicates = new PredicateReader(scope, expressions);
  }

  Typed read(ChoiceContext choice) {
    Typed subject = choice.subject == null ? null : expressions.read(choice.subject);
    List<Branch> branches = new ArrayList<>();
    for (BranchContext branch : choice.branch()) {
      Predicate when =
          subject == null
              ? predicates.read(branch.predicate())
              : predicates.equal(
                  subject, expressions.read(ExpressionReader.value(branch.predicate())));
      branches.add(new Branch(when, result(branch.sum())));
    }
    branches.add(
        new Branch(
            new Predicate.Always(), choice.otherwise == null ? null : result(choice.otherwise)));
    return join(choice, branches);
  }

  Typed coalesce(PrimaryContext call) {
    ArgumentsContext given = call.arguments();
    if (given.sum().size() < 2 || given.DISTINCT() != null || given.FILTER() != null) {
      throw Mistakes.at(
          given, "these are not the arguments of COALESCE", "give two or more values");
    }
    List<Branch> branches = new ArrayList<>();
    for (SumContext argument : given.sum()) {
      Typed value = result(argument);
      Operand operand = value == null ? MISSING : value.operand();
      branches.add(new Branch(new Predicate.Not(new Predicate.IsNull(operand)), value));
    }
    return join(call, branches);
  }

  /** NULL is no reserved word, so a column of that name comes first. */
  private @Nullable Typed result(SumContext sum) {
    return sum.getText().equalsIgnoreCase("NULL") && scope.stream().indexOf(sum.getText()) < 0
        ? null
        : expressions.read(sum);
  }

  /** The last branch is taken if no other is. */
  private Typed join(ParserRuleContext place, List<Branch> branches) {
    List<Typed> values = branches.stream().map(Branch::value).filter(Objects::nonNull).toList();
    if (values.isEmpty()) {
      throw Mistakes.at(place, "this never has a value", "give one that is not NULL");
    }
    BigInteger denominator = BigInteger.ONE;
    for (Typed value : values) {
      if (value.kind() != values.get(0).kind()) {
        throw Mistakes.at(
            value.place(),
            "%s is %s, but %s is %s"
                .formatted(
                    Mistakes.quote(value.place()),
                    value.kind().words,
                    Mistakes.quote(values.get(0).place()),
                    values.get(0).kind().words),
            "give results of one kind");
      }
      denominator =
          denominator
              .multiply(value.denominator())
              .divide(denominator.gcd(value.denominator()).max(BigInteger.ONE));
    }
    Operand result = operandOf(branches.get(branches.size() - 1));
    for (int i = branches.size() - 2; i >= 0; i--) {
      result = new Predicate.Case(branches.get(i).when(), operandOf(branches.get(i)), result);
    }
    if (Expressions.leaves(result).count() > MOST_LEAVES) {
      throw Mistakes.at(
              place,
              "this expression is too large once it is written out",
              "nest CASE and COALESCE less deeply")
          .asTooCostly();
    }
    return new Typed(
        place,
        result,
        values.get(0).kind(),
        denominator,
        values.stream().anyMatch(Typed::mayBeNegative));
  }

  /** A truth is 1 or 0 as a result, which an UNCERTAIN BOOLEAN column does not hold. */
  private Operand operandOf(Branch branch) {
    Operand operand = branch.value() == null ? MISSING : branch.value().operand();
    if (operand instanceof Predicate.ColumnRef flag
        && scope.declaration(flag.column()).type() == Schema.Type.UNCERTAIN_BOOLEAN) {
      Predicate isTrue = new Predicate.IsTrue(flag.column());
      return new Predicate.Case(
          isTrue,
          new Literal(new Value.Int(1)),
          new Predicate.Case(new Predicate.Not(isTrue), new Literal(new Value.Int(0)), MISSING));
    }
    return operand;
  }
}
