package dev.insitu.protocol.wire.link;

import dev.insitu.protocol.Message.Reports;
import dev.insitu.protocol.wire.coding.Coder;
import dev.insitu.protocol.wire.coding.FlagModel;
import dev.insitu.protocol.wire.coding.NumberModel;
import dev.insitu.protocol.wire.coding.SteadyModel;
import dev.insitu.protocol.wire.coding.SymbolModel;

/** Codes reports. One that follows the last and says nothing takes a fraction of a bit. */
final class ReportsModel {
  private static final Reports.Kind[] KINDS = Reports.Kind.values();

  private final Coder coder;
  private final RecordMeter meter;
  private final int beatMs;
  private final SymbolModel kinds;
  private final FlagModel answers;
  private final NumberModel firsts;
  private final SteadyModel lengths;
  private final SteadyModel editions;
  private final SteadyModel beats;
  private final SteadyModel lateMinutes;
  private final SteadyModel catalogs;
  private final StatementModel stream;
  private final RepeatModel repeats;
  private long next;
  private long closedBeat;

  ReportsModel(Coder coder, RecordMeter meter, int beatMs) {
    this.coder = coder;
    this.meter = meter;
    this.beatMs = beatMs;
    this.kinds = new SymbolModel(coder, 2, 1);
    this.repeats = new RepeatModel(coder, meter);
    this.answers = new FlagModel(coder, 1);
    this.firsts = new NumberModel(coder, 1);
    this.lengths = new SteadyModel(coder, 1);
    this.editions = new SteadyModel(coder, 1);
    this.beats = new SteadyModel(coder, 2);
    this.lateMinutes = new SteadyModel(coder, 1);
    this.catalogs = new SteadyModel(coder, 1);
    this.stream = new StatementModel(coder, meter, beatMs);
  }

  Reports code(Reports given) {
    Reports.Kind kind = kinds.code(0, given.kind(), KINDS);
    boolean answering = answers.code(0, given.answers());
    long first = firsts.near(0, next, given.first());
    next = lengths.near(0, first, given.next());
    int edition = kind == Reports.Kind.STREAM ? 0 : (int) editions.code(0, given.edition());
    long beatBefore = closedBeat;
    closedBeat = beats.near(answering ? 1 : 0, closedBeat, given.closedBeat());
    // A snapshot's thousands of old statements would teach the stream's model the wrong odds.
    StatementModel statements =
        kind == Reports.Kind.STREAM ? stream : new StatementModel(coder, meter, beatMs);
    Reports coded =
        new Reports(
            kind,
            first,
            next,
            edition,
            closedBeat,
            (int) lateMinutes.code(0, given.lateMinutes()),
            catalogs.code(0, given.catalog()),
            answering,
            repeats.code(given.statements(), full -> statements.code(closedBeat, answering, full)));
    if (closedBeat != beatBefore) {
      repeats.endBeat();
    }
    return coded;
  }
}
