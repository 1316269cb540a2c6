package dev.insitu.lab.traffic;

import dev.insitu.rules.RuleException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Edits that change one part of a random rule's body. The two versions then look alike, which is
 * when a site is most tempted to reuse for one what it has worked out for the other.
 */
public final class RuleMutations {
  private static final int TRIES = 20;

  private static final Pattern BODY =
      Pattern.compile("(?s)WITHIN \\d+ [A-Z]+(.*?)(SETTLE|QUIET|WAIT FOR|THEN ADD|;|$)");
  private static final Pattern PART =
      Pattern.compile("'[^']*'|\\d+(\\.\\d+)?|[A-Za-z_][\\w.]*|[<>=]+");

  /** Within each list, one word can mostly stand for another. */
  private static final List<List<String>> ALIKE =
      List.of(
          List.of("amount", "price", "seconds", "size", "account"),
          List.of("label", "subject", "site", "kind"),
          List.of("risky", "remote", "prepaid"),
          List.of("plans.cap", "plans.weight"),
          List.of("LOOKUP", "LOOKUP_PREFIX"),
          List.of("'a'", "'ab'", "'b'"),
          List.of("AND", "OR"),
          List.of(">", ">="),
          List.of("<", "<="),
          List.of("=", "<>"));

  private RuleMutations() {}

  /**
   * The statement with one number, column or operator changed, if such a change is found.
   *
   * @param parser throws a {@link RuleException} for a statement that is refused
   */
  public static Optional<String> of(String text, SplittableRandom random, Consumer<String> parser) {
    MatchResult body = BODY.matcher(text).results().findFirst().orElseThrow();
    List<MatchResult> parts =
        PART.matcher(text).region(body.start(1), body.end(1)).results().toList();
    for (int tried = 0; tried < TRIES; tried++) {
      MatchResult part = parts.get(random.nextInt(parts.size()));
      String edited =
          text.substring(0, part.start())
              + otherThan(part.group(), random)
              + text.substring(part.end());
      if (!edited.equals(text) && isTaken(edited, parser)) {
        return Optional.of(edited);
      }
    }
    return Optional.empty();
  }

  private static String otherThan(String part, SplittableRandom random) {
    if (Character.isDigit(part.charAt(0))) {
      BigDecimal number = new BigDecimal(part);
      return switch (random.nextInt(3)) {
        case 0 -> number.add(BigDecimal.ONE).toPlainString();
        case 1 -> number.multiply(BigDecimal.valueOf(2)).toPlainString();
        default -> number.divide(BigDecimal.valueOf(2)).toPlainString();
      };
    }
    return ALIKE.stream()
        .filter(words -> words.contains(part))
        .map(words -> words.get(random.nextInt(words.size())))
        .findAny()
        .orElse(part);
  }

  private static boolean isTaken(String text, Consumer<String> parser) {
    try {
      parser.accept(text);
      return true;
    } catch (RuleException refusal) {
      return false;
    }
  }
}
