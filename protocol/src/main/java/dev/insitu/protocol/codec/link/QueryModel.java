package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.DoubleModel;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.SymbolModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.KeyAnswer;
import dev.insitu.protocol.message.Message.KeyQuery;
import dev.insitu.protocol.message.Message.PendingAnswer;
import dev.insitu.protocol.message.Message.PendingQuery;
import dev.insitu.protocol.message.PendingPage;
import dev.insitu.protocol.message.PendingWindow;
import java.util.List;

/** Codes the questions about keys that coordinators put to each other, and their answers. */
final class QueryModel {
  private static final PendingWindow BLANK_WINDOW = new PendingWindow("", "", 0, 0, List.of());

  // What a text is.
  private static final int RULE = 0;
  private static final int KEY = 1;
  private static final int SITE = 2;

  // What a number is.
  private static final int ID = 0;
  private static final int END = 1;
  private static final int COUNT = 2;
  private static final int SHARDS = 3;

  private final Coder coder;
  private final RecordMeter meter;
  private final TextModel texts;
  private final NumberModel numbers;
  private final SymbolModel verdicts;
  private final DoubleModel probabilities;
  private final FlagModel evaluating;
  private long lastId;
  private long lastEndMs;

  QueryModel(Coder coder, RecordMeter meter) {
    this.coder = coder;
    this.meter = meter;
    this.texts = new TextModel(coder, SITE + 1);
    this.numbers = new NumberModel(coder, SHARDS + 1);
    this.verdicts = new SymbolModel(coder, 2, 1);
    this.evaluating = new FlagModel(coder, 1);
    this.probabilities = new DoubleModel(coder);
  }

  Message code(Message given) {
    double startBits = coder.positionBits();
    Message coded = fields(given);
    int records = coded instanceof PendingAnswer answer ? answer.page().windows().size() : 1;
    meter.add(records, coder.positionBits() - startBits);
    return coded;
  }

  private Message fields(Message given) {
    if (given instanceof KeyQuery query) {
      return new KeyQuery(
          id(query.id()), texts.code(RULE, query.rule()), texts.code(KEY, query.key()));
    } else if (given instanceof KeyAnswer answer) {
      return new KeyAnswer(id(answer.id()), status(answer.status()));
    } else if (given instanceof PendingQuery query) {
      return new PendingQuery(
          id(query.id()),
          texts.code(KEY, query.key()),
          cursor(query.after()),
          (int) numbers.code(COUNT, query.limit()));
    }
    PendingAnswer answer = (PendingAnswer) given;
    return new PendingAnswer(
        id(answer.id()), numbers.code(SHARDS, answer.shards()), page(answer.page()));
  }

  private PendingPage page(PendingPage given) {
    return new PendingPage(
        numbers.list(COUNT, given.windows(), BLANK_WINDOW, this::window),
        numbers.code(COUNT, given.complete() ? 1 : 0) == 1);
  }

  private KeyStatus status(KeyStatus given) {
    return new KeyStatus(
        verdicts.code(0, given.verdict(), KeyStatus.Verdict.values()),
        numbers.near(END, lastEndMs, given.endMs()),
        probabilities.code(given.probability()),
        sites(given.unheard()),
        evaluating.code(0, given.evaluating()));
  }

  private PendingWindow window(PendingWindow given) {
    PendingWindow.Cursor cursor = cursor(given.cursor());
    return new PendingWindow(
        cursor.rule(),
        cursor.key(),
        cursor.endMs(),
        probabilities.code(given.atLeast()),
        sites(given.waitingFor()),
        evaluating.code(0, given.evaluating()));
  }

  private PendingWindow.Cursor cursor(PendingWindow.Cursor given) {
    lastEndMs = numbers.near(END, lastEndMs, given.endMs());
    return new PendingWindow.Cursor(
        texts.code(RULE, given.rule()), texts.code(KEY, given.key()), lastEndMs);
  }

  private List<String> sites(List<String> given) {
    return numbers.list(COUNT, given, "", site -> texts.code(SITE, site));
  }

  private long id(long given) {
    lastId = numbers.near(ID, lastId, given);
    return lastId;
  }
}
