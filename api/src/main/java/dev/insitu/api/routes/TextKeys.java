package dev.insitu.api.routes;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Predicate.Operand;
import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the key that a typed text means, by running the rule's own expression on it. A key that was
 * copied from an alert has been through that already, and must stay as it is.
 */
final class TextKeys {
  private static final Set<ScalarFunction> CUTS =
      Set.of(ScalarFunction.LEFT, ScalarFunction.RIGHT, ScalarFunction.SUBSTRING);

  private TextKeys() {}

  static String meantBy(String typed, Operand key) {
    Operand constant = new Predicate.Literal(new Value.Text(typed));
    if (!isSpelling(key) || sources(key).anyMatch(constant::equals) || isKey(typed, key)) {
      return typed;
    }
    // An expression that would change its result again, as CONCAT does, may have made the text.
    return apply(key, typed).filter(meant -> !meant.isEmpty() && isKey(meant, key)).orElse(typed);
  }

  /** Whether the key is only a part of a text, which it shares with others. */
  static boolean cuts(Operand key) {
    return sources(key)
        .anyMatch(it -> it instanceof Predicate.Call call && CUTS.contains(call.function()));
  }

  /** LOWER makes two characters of a dotted capital I, which a cut before it counted as one. */
  private static boolean isKey(String text, Operand key) {
    return Stream.of(text, text.replace("i\u0307", "İ"))
        .anyMatch(it -> apply(key, it).equals(Optional.of(text)));
  }

  private static Optional<String> apply(Operand key, String text) {
    return Expressions.evaluate(key, column -> new Value.Text(text)) instanceof Value.Text result
        ? Optional.of(result.text())
        : Optional.empty();
  }

  /** Whether the key is another form of one column, and no class that its texts fall in. */
  private static boolean isSpelling(Operand key) {
    Set<Operand> spelled = sources(key).collect(Collectors.toSet());
    List<Operand> read =
        Expressions.leaves(key)
            .filter(it -> !(it instanceof Predicate.Literal))
            .distinct()
            .toList();
    return read.size() == 1
        && spelled.containsAll(read)
        && spelled.stream()
            .allMatch(it -> !(it instanceof Predicate.Case choice) || fallsBack(choice));
  }

  /** As COALESCE does, or a CASE that leaves the texts which it does not mend. */
  private static boolean fallsBack(Predicate.Case choice) {
    return Stream.of(choice.then(), choice.otherwise())
            .anyMatch(
                it ->
                    it instanceof Predicate.ColumnRef
                        || (it instanceof Predicate.Case next && fallsBack(next)))
        || choice.when() instanceof Predicate.IsNull
        || (choice.when() instanceof Predicate.Not not
            && not.operand() instanceof Predicate.IsNull);
  }

  /** The expression, and those within it whose text can become a part of its own. */
  private static Stream<Operand> sources(Operand text) {
    List<Operand> inner = List.of();
    if (text instanceof Predicate.Case choice) {
      inner = List.of(choice.then(), choice.otherwise());
    } else if (text instanceof Predicate.Call call) {
      inner =
          call.function() == ScalarFunction.CONCAT
              ? call.arguments()
              : call.arguments().subList(0, 1);
    }
    return Stream.concat(Stream.of(text), inner.stream().flatMap(TextKeys::sources));
  }
}
