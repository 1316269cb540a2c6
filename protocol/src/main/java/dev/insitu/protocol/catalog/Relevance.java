package dev.insitu.protocol.catalog;

import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.PartitionKey;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Names the events that are relevant to a rule, and their keys. Rules that read the same events
 * have the same one, and so share their {@code Command.Mark}s. So do the versions of a rule whose
 * numbers have changed.
 *
 * @param digest of the stream's name and the key in its high bits, and of the predicates too in the
 *     others. It is stored.
 * @param gapMs no window of those rules is shorter, so none fits between two events this far apart
 */
public record Relevance(long digest, int gapMs) {
  /** Rules with longer windows do not differ by them. */
  private static final int LONGEST_GAP_MS = 60_000;

  /** Marks with this gap hold for nearly any window, and a key still has only one a second. */
  public static final int FINE_GAP_MS = 1_000;

  private static final long KEY_BITS = -1L << 40;

  public static Relevance of(Rule rule) {
    Stream<String> tests = predicatesOf(rule.body()).map(Relevance::spell).sorted().distinct();
    String keyed = spell(rule.stream(), rule.key());
    return new Relevance(
        (KeyedHash.shared(keyed) & KEY_BITS) | (KeyedHash.shared(keyed + list(tests)) & ~KEY_BITS),
        (int) Math.min(LONGEST_GAP_MS, rule.withinMs()));
  }

  /** Stands for any rule that may yet come with this key, whatever its tests. */
  public static Relevance ofKey(Schema stream, PartitionKey key) {
    return new Relevance(KeyedHash.shared(spell(stream, key)) & KEY_BITS, LONGEST_GAP_MS);
  }

  /** Whether a digest is one of {@link #ofKey}. */
  public static boolean namesNoTests(long digest) {
    return (digest & ~KEY_BITS) == 0;
  }

  private static String spell(Schema stream, PartitionKey key) {
    Stream<String> parts =
        key.parts().stream()
            .map(part -> term(part.type().name(), part.scale(), spell(part.value())));
    return term(stream.name(), list(parts));
  }

  /** For marks that must also serve a later version with a shorter window. */
  public Relevance fine() {
    return new Relevance(digest, Math.min(gapMs, FINE_GAP_MS));
  }

  /** Whether both name events of the same stream, under the same key. */
  public boolean hasKeyOf(Relevance other) {
    return ((other.digest ^ digest) & KEY_BITS) == 0;
  }

  /** An event is relevant if it may satisfy one of these. */
  public static Stream<Predicate> predicatesOf(Rule.Body body) {
    if (body instanceof Rule.Having having) {
      return Stream.of(having.where());
    } else if (body instanceof Rule.Compound compound) {
      return Stream.of(compound.where());
    } else if (body instanceof Rule.Judged judged) {
      return judged.exact().relevance().stream();
    }
    List<Rule.Step> steps =
        body instanceof Rule.Pattern pattern ? pattern.steps() : ((Rule.Sequence) body).steps();
    return steps.stream().map(Rule.Step::predicate);
  }

  /** Every replica must come to the same text, which a record's own does not promise. */
  private static String spell(Predicate predicate) {
    if (predicate instanceof Predicate.IsTrue test) {
      return term("true", test.column());
    } else if (predicate instanceof Predicate.Compare test) {
      return term(test.operator().name(), spell(test.left()), spell(test.right()));
    } else if (predicate instanceof Predicate.In test) {
      return term("in", spell(test.operand()), list(test.values().stream().map(Relevance::spell)));
    } else if (predicate instanceof Predicate.StartsWith test) {
      return term("starts", test.column(), spell(new Value.Text(test.prefix())));
    } else if (predicate instanceof Predicate.IsNull test) {
      return term("null", spell(test.operand()));
    } else if (predicate instanceof Predicate.Not not) {
      return term("not", spell(not.operand()));
    } else if (predicate instanceof Predicate.And) {
      return term("and", list(predicate.conjuncts().map(Relevance::spell).sorted()));
    } else if (predicate instanceof Predicate.Or or) {
      return term("or", spell(or.left()), spell(or.right()));
    }
    return "always";
  }

  private static String spell(Predicate.Operand operand) {
    if (operand instanceof Predicate.ColumnRef reference) {
      return term("column", reference.column());
    } else if (operand instanceof Predicate.Call call) {
      return term(call.function().name(), list(call.arguments().stream().map(Relevance::spell)));
    } else if (operand instanceof Predicate.Case choice) {
      return term("case", spell(choice.when()), spell(choice.then()), spell(choice.otherwise()));
    }
    // Only the links between a pattern's steps refer to an earlier event.
    return spell(((Predicate.Literal) operand).value());
  }

  private static String spell(Value literal) {
    if (literal instanceof Value.Text text) {
      return term("text", text.text().length(), text.text());
    } else if (literal instanceof Value.Int whole) {
      return term("int", whole.number());
    } else if (literal instanceof Value.Fraction fraction) {
      return term("fraction", fraction.numerator(), fraction.denominator());
    } else if (literal instanceof Value.Chance chance) {
      return term("chance", Double.doubleToLongBits(chance.probability()));
    }
    return "absent";
  }

  private static String term(String name, Object... parts) {
    return name + list(Stream.of(parts).map(Object::toString));
  }

  private static String list(Stream<String> items) {
    return items.collect(Collectors.joining(",", "(", ")"));
  }
}
