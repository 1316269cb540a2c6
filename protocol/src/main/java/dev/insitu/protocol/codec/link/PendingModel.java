package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.DoubleModel;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.SteadyModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import java.util.List;

/** Codes the windows that wait for unheard sites. */
final class PendingModel {
  static final Command.Pending BLANK = new Command.Pending(List.of());
  private static final PendingWindow BLANK_WINDOW = new PendingWindow("", "", 0, 0, List.of());

  private static final int RULE_CONTEXTS = 61;

  private enum Field {
    WINDOWS,
    END,
    SITES
  }

  private final NumberModel numbers;
  private final FlagModel isEvaluating;
  private final DoubleModel probabilities;
  private final TextModel rules;
  private final SteadyModel hashes;
  private final SiteListModel sites;
  private final TextModel keys;
  private long endMs;

  PendingModel(Coder coder, TextModel keys) {
    this.numbers = new NumberModel(coder, Field.values().length);
    this.isEvaluating = new FlagModel(coder, 1);
    this.probabilities = new DoubleModel(coder);
    this.rules = new TextModel(coder, 1);
    this.hashes = new SteadyModel(coder, RULE_CONTEXTS);
    this.sites = new SiteListModel(coder, new TextModel(coder, 1));
    this.keys = keys;
  }

  Command.Pending code(Command.Pending given) {
    return new Command.Pending(
        numbers.list(Field.WINDOWS.ordinal(), given.windows(), BLANK_WINDOW, this::window));
  }

  private PendingWindow window(PendingWindow given) {
    String rule = rules.code(0, given.rule());
    String key = keys.code(0, given.key());
    endMs = numbers.near(Field.END.ordinal(), endMs, given.endMs());
    List<String> awaited =
        sites.code(
            numbers.code(Field.SITES.ordinal(), given.waitingFor().size()), given.waitingFor());
    return awaited.isEmpty()
        ? new PendingWindow(rule, key, endMs, 0, awaited)
        : new PendingWindow(
            rule,
            key,
            endMs,
            probabilities.code(given.atLeast()),
            awaited,
            isEvaluating.code(0, given.evaluating()),
            (int) hashes.code(Math.floorMod(rule.hashCode(), RULE_CONTEXTS), given.textHash()));
  }
}
