package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.codec.Numeral;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.NumeralModel;
import dev.insitu.protocol.codec.coding.SteadyModel;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.message.Statement.Claim;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Codes <em>runs</em> of claims that differ only in their keys: their fields once, and then their
 * numbers in order. Most of what sites say is such first claims, and this takes about two thirds of
 * the time that they would take one by one.
 */
final class ClaimRunModel {
  /** Fewer would not make up for the fields of their run. */
  private static final int FEWEST_CLAIMS = 8;

  private static final Numeral BLANK_NUMERAL = new Numeral(0, 0);
  private static final Claim BLANK = new Claim(0, "", Statement.ALL_RULES, 0, 0);

  private static final Comparator<Claim> BY_FIELDS =
      Comparator.comparingInt(Claim::lane)
          .thenComparingLong(Claim::fromMs)
          .thenComparingInt(Claim::level);

  // The contexts of a run's fields.
  private static final int FIRST_RUN = 0;
  private static final int LATER_RUN = 1;

  /** The runs of a batch, and its other statements. All are in the batch's order. */
  record Parts(List<List<BatchEntry<Statement>>> runs, List<BatchEntry<Statement>> others) {}

  private final Coder coder;
  private final RecordMeter meter;
  private final NumberModel lengths;
  private final SteadyModel lanes;
  private final SteadyModel levels;
  private final TimeModel starts;
  private final NumeralModel keys;

  ClaimRunModel(Coder coder, RecordMeter meter) {
    this.coder = coder;
    this.meter = meter;
    this.lengths = new NumberModel(coder, LATER_RUN + 1);
    this.lanes = new SteadyModel(coder, LATER_RUN + 1);
    this.levels = new SteadyModel(coder, LATER_RUN + 1);
    this.starts = new TimeModel(coder, LATER_RUN + 1);
    this.keys = new NumeralModel(coder, 1);
  }

  /** A claim joins a run only if the batch says nothing else of its key, so no order is lost. */
  static Parts split(List<BatchEntry<Statement>> sorted) {
    if (sorted.size() < FEWEST_CLAIMS) {
      return new Parts(List.of(), sorted);
    }
    Map<Claim, List<BatchEntry<Statement>>> byFields = new TreeMap<>(BY_FIELDS);
    List<BatchEntry<Statement>> others = new ArrayList<>();
    for (int i = 0; i < sorted.size(); i++) {
      BatchEntry<Statement> entry = sorted.get(i);
      if (entry.item() instanceof Claim claim
          && claim.rule() == Statement.ALL_RULES
          && claim.violationMs() == Statement.Raise.NO_VIOLATION
          && entry.numeral() != null
          && (i == 0 || !entry.hasKeyOf(sorted.get(i - 1)))
          && (i + 1 == sorted.size() || !entry.hasKeyOf(sorted.get(i + 1)))) {
        byFields.computeIfAbsent(claim, unused -> new ArrayList<>()).add(entry);
      } else {
        others.add(entry);
      }
    }
    List<List<BatchEntry<Statement>>> runs = new ArrayList<>();
    for (List<BatchEntry<Statement>> alike : byFields.values()) {
      if (alike.size() < FEWEST_CLAIMS) {
        others.addAll(alike);
      } else {
        runs.add(alike);
      }
    }
    others.sort(null);
    return new Parts(runs, others);
  }

  /** Codes at least one run, and returns the claims of all. */
  List<BatchEntry<Statement>> code(long nowMs, List<List<BatchEntry<Statement>>> given) {
    List<BatchEntry<Statement>> coded = new ArrayList<>();
    for (int index = 0; ; index++) {
      double startBits = coder.positionBits();
      List<BatchEntry<Statement>> run = index < given.size() ? given.get(index) : List.of();
      int context = index == 0 ? FIRST_RUN : LATER_RUN;
      long length = lengths.code(context, run.size());
      if (length == 0) {
        return coded;
      }
      require(length <= LinkDecoder.MAX_BATCH - coded.size(), "too many claims in one message");
      Claim fields = fields(context, nowMs, run.isEmpty() ? BLANK : (Claim) run.get(0).item());
      List<BatchEntry<Statement>> claims = keys(fields, coder.allocateItems(length), run);
      meter.addRun(fields.lane(), BatchEntry.itemsOf(claims), coder.positionBits() - startBits);
      coded.addAll(claims);
    }
  }

  private Claim fields(int context, long nowMs, Claim given) {
    int lane = (int) lanes.code(context, given.lane());
    long fromMs = starts.code(context, nowMs, given.fromMs());
    long level = levels.code(context, given.level());
    require(level >>> StepsModel.LEVEL_BITS == 0, "a level is out of range");
    return new Claim(lane, "", Statement.ALL_RULES, fromMs, (int) level);
  }

  private List<BatchEntry<Statement>> keys(
      Claim fields, int length, List<BatchEntry<Statement>> given) {
    List<BatchEntry<Statement>> coded = new ArrayList<>(length);
    int density = NumeralModel.densityOf(length);
    Numeral before = null;
    for (int i = 0; i < length; i++) {
      if (i < given.size()) {
        before = keys.code(0, before, density, Objects.requireNonNull(given.get(i).numeral()));
        coded.add(given.get(i));
      } else {
        before = keys.code(0, before, density, BLANK_NUMERAL);
        String key = before.text();
        Claim claim = new Claim(fields.lane(), key, fields.rule(), fields.fromMs(), fields.level());
        coded.add(new BatchEntry<>(fields.lane(), before, key, claim));
      }
    }
    return coded;
  }
}
