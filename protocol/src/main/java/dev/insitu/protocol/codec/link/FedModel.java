package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.SymbolModel;
import dev.insitu.protocol.message.LoggedPush;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.Fed;
import dev.insitu.protocol.message.Message.Reports;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Codes the feed of a standby team. All sites share their odds, and a key that one has answered for
 * is then known for the others. Only for events does each have odds of its own, as on its own link.
 */
final class FedModel {
  /** Further sites share their places with these, which bounds the memory of a link. */
  private static final int MOST_SITES = 1024;

  private enum Field {
    ITEMS,
    AFTER,
    UNTIL,
    FIRST,
    SEAT_AFTER_BEAT,
    SEAT_AFTER_ANSWER
  }

  private enum Kind {
    BEAT,
    ANSWER,
    WITH_EVENTS,
    RESTATED
  }

  private static final Kind[] KINDS = Kind.values();
  private static final Fed.Item BLANK = new Fed.Item(0, MessageModel.BLANK_REPORTS);

  private final Coder coder;
  private final LoggedPushModel named;
  private final NumberModel numbers;
  private final SymbolModel kinds;
  private final Supplier<ReportsModel> newModel;
  private final ReportsModel beats;
  private final ReportsModel answers;
  private final @Nullable ReportsModel[] ofSites = new ReportsModel[MOST_SITES];

  /** By site, the number of its next report. */
  private final long[] nexts = new long[MOST_SITES];

  // The shared models see the reports of all sites as one run of numbers each.
  private long nextOfBeats;
  private long nextOfAnswers;

  private int seat;
  private Kind kind = Kind.BEAT;
  private long until;

  FedModel(Coder coder, RecordMeter meter, int beatMs) {
    this.coder = coder;
    this.numbers = new NumberModel(coder, Field.values().length);
    this.named = new LoggedPushModel(coder, meter);
    this.kinds = new SymbolModel(coder, 2, 2 * KINDS.length);
    this.newModel = () -> new ReportsModel(coder, meter, beatMs, new ArrayList<>());
    this.beats = newModel.get();
    this.answers = newModel.get();
  }

  Fed code(Fed given) {
    long after = numbers.near(Field.AFTER.ordinal(), until, given.after());
    until = numbers.near(Field.UNTIL.ordinal(), after, given.until());
    List<Fed.Item> items = numbers.list(Field.ITEMS.ordinal(), given.items(), BLANK, this::item);
    int checksum =
        new Fed(items).namesPushes() ? (int) coder.raw(Integer.SIZE, given.checksum()) : 0;
    return new Fed(after, until, checksum, items);
  }

  private Fed.Item item(Fed.Item given) {
    int seatBefore = seat;
    Field field = kind == Kind.BEAT ? Field.SEAT_AFTER_BEAT : Field.SEAT_AFTER_ANSWER;
    seat = (int) numbers.near(field.ordinal(), seat, given.seat());
    require(seat >= 0, "a seat is negative");
    Message.Stretch stretch = given.stretch();
    kind = kinds.code(2 * kind.ordinal() + (seat == seatBefore ? 1 : 0), kindOf(stretch), KINDS);
    if (kind == Kind.RESTATED) {
      return new Fed.Item(
          seat,
          ofSite()
              .code(
                  stretch instanceof Message.Restatements restated
                      ? restated
                      : MessageModel.BLANK_RESTATEMENTS));
    }
    Reports rest =
        kind == Kind.WITH_EVENTS ? ofSite().code((Reports) stretch) : shared((Reports) stretch);
    nexts[seat % MOST_SITES] = rest.next();
    List<LoggedPush> pushes = named.code(seat != seatBefore, rest.answers(), given.named());
    return new Fed.Item(seat, rest, pushes);
  }

  private static Kind kindOf(Message.Stretch stretch) {
    if (!(stretch instanceof Reports reports)) {
      return Kind.RESTATED;
    }
    if (RecentPushes.hasPush(reports.statements())) {
      return Kind.WITH_EVENTS;
    }
    return reports.answers() ? Kind.ANSWER : Kind.BEAT;
  }

  private Reports shared(Reports given) {
    long first = numbers.near(Field.FIRST.ordinal(), nexts[seat % MOST_SITES], given.first());
    Reports coded;
    if (kind == Kind.BEAT) {
      coded = beats.code(from(nextOfBeats, given));
      nextOfBeats = coded.next();
    } else {
      coded = answers.code(from(nextOfAnswers, given));
      nextOfAnswers = coded.next();
    }
    return from(first, coded);
  }

  private static Reports from(long first, Reports reports) {
    return new Reports(
        reports.shards(),
        reports.greeting(),
        first,
        first + reports.next() - reports.first(),
        reports.closedBeat(),
        reports.lateMinutes(),
        reports.catalog(),
        reports.answers(),
        reports.statements());
  }

  private ReportsModel ofSite() {
    ReportsModel model = ofSites[seat % MOST_SITES];
    if (model == null) {
      model = newModel.get();
      ofSites[seat % MOST_SITES] = model;
    }
    return model;
  }
}
