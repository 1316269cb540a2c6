package dev.insitu.protocol.wire.link;

import dev.insitu.protocol.Message.Recover;
import dev.insitu.protocol.Message.Reports;
import dev.insitu.protocol.Message.Restatements;
import dev.insitu.protocol.Request;
import dev.insitu.protocol.wire.coding.Coder;
import dev.insitu.protocol.wire.coding.FlagModel;
import dev.insitu.protocol.wire.coding.NumberModel;
import dev.insitu.protocol.wire.coding.SteadyModel;
import java.util.ArrayList;
import java.util.List;

/**
 * Codes a site's feed. A report that follows the last and says nothing takes a fraction of a bit.
 */
final class ReportsModel {
  private enum Field {
    SHARDS,
    LENGTH,
    BEAT,
    ANSWERING_BEAT,
    LATE_MINUTES,
    CATALOG,
    RECOVERY,
    RECOVERY_SHARDS,
    PART,
    ALLOWANCES_ROSE
  }

  private enum Flag {
    GREETING,
    ANSWERS,
    LAST
  }

  private final FlagModel flags;
  private final NumberModel firsts;
  private final SteadyModel fields;
  private final StatementModel stream;
  private final RepeatModel repeats;

  /** Thousands of old statements would teach the stream's model the wrong odds. */
  private final Lazy<StatementModel> restated;

  private long next;
  private long closedBeat;
  private long part;

  ReportsModel(Coder coder, RecordMeter meter, int beatMs, List<Request.OfKey> unanswered) {
    this.flags = new FlagModel(coder, Flag.values().length);
    this.firsts = new NumberModel(coder, 1);
    this.fields = new SteadyModel(coder, Field.values().length);
    this.stream = new StatementModel(coder, meter, beatMs, unanswered);
    this.repeats = new RepeatModel(coder, meter);
    this.restated = new Lazy<>(() -> new StatementModel(coder, meter, beatMs, new ArrayList<>()));
  }

  Reports code(Reports given) {
    boolean greeting = flags.code(Flag.GREETING.ordinal(), given.greeting());
    boolean answers = flags.code(Flag.ANSWERS.ordinal(), given.answers());
    long first = firsts.near(0, next, given.first());
    next = fields.near(Field.LENGTH.ordinal(), first, given.next());
    long beatBefore = closedBeat;
    closedBeat =
        fields.near(
            (answers ? Field.ANSWERING_BEAT : Field.BEAT).ordinal(),
            closedBeat,
            given.closedBeat());
    Reports coded =
        new Reports(
            field(Field.SHARDS, given.shards()),
            greeting,
            first,
            next,
            closedBeat,
            (int) field(Field.LATE_MINUTES, given.lateMinutes()),
            field(Field.CATALOG, given.catalog()),
            answers,
            repeats.code(given.statements(), full -> stream.code(closedBeat, answers, full)));
    if (closedBeat != beatBefore) {
      repeats.endBeat();
    }
    return coded;
  }

  Restatements code(Restatements given) {
    return new Restatements(
        firsts.near(0, next, given.next()),
        field(Field.CATALOG, given.catalog()),
        part(given.part()),
        restated.get().code(closedBeat, true, given.statements()));
  }

  private Recover.Part part(Recover.Part given) {
    long id = field(Field.RECOVERY, given.id());
    if (id == Recover.Part.NONE.id()) {
      return Recover.Part.NONE;
    }
    part = fields.near(Field.PART.ordinal(), part, given.number());
    return new Recover.Part(
        id,
        field(Field.RECOVERY_SHARDS, given.shards()),
        (int) part,
        flags.code(Flag.LAST.ordinal(), given.last()),
        (int) field(Field.LATE_MINUTES, given.lateMinutes()),
        field(Field.ALLOWANCES_ROSE, given.allowancesChangedFromMs()));
  }

  private long field(Field field, long given) {
    return fields.code(field.ordinal(), given);
  }
}
