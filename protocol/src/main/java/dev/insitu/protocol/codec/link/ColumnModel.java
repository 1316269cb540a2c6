package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.codec.WireException;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.DoubleModel;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.codec.coding.VariantModel;
import dev.insitu.rules.Value;
import java.util.List;

/** Learns the values of one column. */
final class ColumnModel {
  private static final Value.Outcome BLANK_OUTCOME = new Value.Outcome(new Value.Int(0), 0);
  private static final List<Value> BLANKS =
      List.of(
          new Value.Int(0), new Value.Chance(0), new Value.Text(""), new Value.Choice(List.of()));

  private final FlagModel absent;
  private final VariantModel<Value> kinds;
  private final NumberModel integers;
  private final NumberModel outcomeCounts;
  private final DoubleModel probabilities;
  private final Lazy<TextModel> texts;

  ColumnModel(Coder coder) {
    this(coder, 1);
  }

  /** Numbers are learned apart for each context. */
  ColumnModel(Coder coder, int contexts) {
    this.absent = new FlagModel(coder, 1);
    this.kinds = new VariantModel<>(coder, BLANKS, 2);
    this.integers = new NumberModel(coder, contexts);
    this.outcomeCounts = new NumberModel(coder, 1);
    this.probabilities = new DoubleModel(coder, contexts);
    this.texts = new Lazy<>(() -> new TextModel(coder, 1));
  }

  Value code(Value given) {
    return code(0, given);
  }

  Value code(int context, Value given) {
    boolean isAbsent = given instanceof Value.Absent;
    if (absent.code(0, isAbsent)) {
      return Value.ABSENT;
    }
    Value value = kinds.code(0, isAbsent ? BLANKS.get(0) : given);
    if (value instanceof Value.Chance chance) {
      return new Value.Chance(probabilities.code(context, chance.probability()));
    } else if (value instanceof Value.Choice choice) {
      return new Value.Choice(
          outcomeCounts.list(0, choice.outcomes(), BLANK_OUTCOME, this::outcome));
    }
    return certain(context, value);
  }

  private Value.Outcome outcome(Value.Outcome given) {
    return new Value.Outcome(
        certain(0, kinds.code(1, given.value())), probabilities.code(given.probability()));
  }

  private Value certain(int context, Value value) {
    if (value instanceof Value.Int integer) {
      return new Value.Int(integers.code(context, integer.number()));
    } else if (value instanceof Value.Text text) {
      return new Value.Text(texts.get().code(0, text.text()));
    }
    throw new WireException("an outcome is neither a text nor an integer");
  }
}
