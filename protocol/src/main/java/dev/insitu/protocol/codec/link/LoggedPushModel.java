package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.SteadyModel;
import dev.insitu.protocol.codec.coding.SymbolModel;
import dev.insitu.protocol.message.LoggedPush;
import dev.insitu.protocol.message.LoggedPush.Cut;
import dev.insitu.protocol.message.LoggedPush.Form;
import dev.insitu.protocol.message.Projection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Codes the pushes that a feed only names. Most follow the last in the log, and have its form. */
final class LoggedPushModel {
  private static final int FORM_BITS = 5;

  /** As a symbol it announces a new form. As a context it stands for a report's start. */
  private static final int NO_FORM = (1 << FORM_BITS) - 1;

  private static final LoggedPush BLANK =
      new LoggedPush(0, new Form(0, false, false, null, null), 0, List.of());
  private static final Cut BLANK_CUT = new Cut(0, 0, 0);

  /** Rules whose ids differ by a multiple of this share their odds. */
  private static final int RULE_CONTEXTS = 8;

  private enum Field {
    COUNT,
    FIRST_RANK,
    RANK,
    LATE_BEATS,
    LANE,
    COLUMNS,
    FIRST_RULE,
    LATER_RULE
  }

  private enum Flag {
    OF_LAST_BEAT,
    ODD,
    HAS_COLUMNS
  }

  private final Coder coder;
  private final RecordMeter meter;
  private final NumberModel numbers;
  private final FlagModel flags;
  private final SymbolModel symbols;
  private final NumberModel cutCounts;
  private final SteadyModel reaches;
  private final SymbolModel levels;
  private final List<Form> forms = new ArrayList<>();
  private int oldestForm;
  private int lastForm;
  private int nextRank;
  private int answers;
  private Field ruleField = Field.FIRST_RULE;

  LoggedPushModel(Coder coder, RecordMeter meter) {
    this.meter = meter;
    this.coder = coder;
    this.numbers = new NumberModel(coder, 2 * Field.values().length);
    this.flags = new FlagModel(coder, Flag.values().length);
    this.symbols = new SymbolModel(coder, FORM_BITS, 2 << FORM_BITS);
    this.cutCounts = new NumberModel(coder, 2 << FORM_BITS);
    this.reaches = new SteadyModel(coder, RULE_CONTEXTS);
    this.levels = new SymbolModel(coder, StepsModel.LEVEL_BITS, RULE_CONTEXTS);
  }

  /** Codes those of one report. */
  List<LoggedPush> code(boolean isNewSite, boolean isAnswer, List<LoggedPush> given) {
    answers = isAnswer ? 1 : 0;
    lastForm = NO_FORM;
    double startBits = coder.positionBits();
    long count = numbers.code(contextOf(Field.COUNT), given.size());
    nextRank = isNewSite || nextRank < count ? (int) count - 1 : nextRank;
    List<LoggedPush> coded = coder.items(count, given, BLANK, this::push);
    double bits = coder.positionBits() - startBits;
    meter.add(coded.size(), bits);
    coded.forEach(push -> meter.itemize(push, push.form().lane(), bits / count));
    return coded;
  }

  private LoggedPush push(LoggedPush given) {
    int rank =
        (int)
            numbers.near(
                contextOf(lastForm == NO_FORM ? Field.FIRST_RANK : Field.RANK),
                nextRank,
                given.rank());
    nextRank = rank - 1;
    Form form = form(given.form());
    long lateBeats =
        form.isOfLastBeat() ? 0 : numbers.code(contextOf(Field.LATE_BEATS), given.lateBeats());
    ruleField = Field.FIRST_RULE;
    return new LoggedPush(
        rank,
        form,
        lateBeats,
        cutCounts.list(2 * lastForm + answers, given.cuts(), BLANK_CUT, this::cut));
  }

  private Cut cut(Cut given) {
    int rule = (int) numbers.code(contextOf(ruleField), given.rule());
    ruleField = Field.LATER_RULE;
    int context = Math.floorMod(rule, RULE_CONTEXTS);
    return new Cut(
        rule, reaches.code(context, given.reachMs()), levels.code(context, given.level()));
  }

  private Form form(Form given) {
    lastForm = symbols.code(2 * lastForm + answers, forms.indexOf(given) & NO_FORM);
    if (lastForm != NO_FORM) {
      require(lastForm < forms.size(), "a push has no such form");
      return forms.get(lastForm);
    }
    Form form =
        new Form(
            (int) numbers.code(contextOf(Field.LANE), given.lane()),
            flags.code(Flag.OF_LAST_BEAT.ordinal(), given.isOfLastBeat()),
            flags.code(Flag.ODD.ordinal(), given.isOdd()),
            projection(given.columns()),
            projection(given.replaces()));
    lastForm = oldestForm;
    oldestForm = (oldestForm + 1) % NO_FORM;
    if (forms.size() < NO_FORM) {
      forms.add(form);
    } else {
      forms.set(lastForm, form);
    }
    return form;
  }

  private @Nullable Projection projection(@Nullable Projection given) {
    if (!flags.code(Flag.HAS_COLUMNS.ordinal(), given != null)) {
      return null;
    }
    byte[] bits = given == null ? new byte[0] : given.columns().toByteArray();
    return new Projection(
        BitSet.valueOf(coder.bytes(numbers.code(contextOf(Field.COLUMNS), bits.length), bits)));
  }

  private int contextOf(Field field) {
    return 2 * field.ordinal() + answers;
  }
}
