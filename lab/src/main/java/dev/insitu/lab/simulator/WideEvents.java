package dev.insitu.lab.simulator;

import dev.insitu.lab.traffic.RandomRules;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Events with labels of many kilobytes, for an {@link Ordeal}. A few of them go to the ordinary
 * keys. One key gets more than a page of a scan holds, and in one run of three more within one
 * millisecond than any restatement may hold. They come slowly enough for a site's line.
 */
final class WideEvents {
  private static final int SUBJECT = 300_000;
  private static final int STRAYS = 20;

  /** An alert shows eight such events whole, as the checker demands of its evidence. */
  private static final int MOST_CHARACTERS = 7_500;

  /** On average, the wide key takes no more than a quarter of a site's line. */
  private static final long LEAST_GAP_MS = 250;

  private final SplittableRandom random;
  private final List<String> sites;
  private final RandomRules values;
  private final long spanMs;
  private final int count;
  private final boolean sharesInstant;

  WideEvents(SplittableRandom random, List<String> sites, long spanMs, boolean extended) {
    this.random = random;
    this.sites = sites;
    this.values = RandomRules.of(random, sites, spanMs, extended);
    this.spanMs = Math.min(spanMs, 240_000);
    this.count = (int) Math.min(this.spanMs / LEAST_GAP_MS, random.nextInt(30, 180));
    this.sharesInstant = random.nextInt(3) == 0;
  }

  /** The rule that the wide key is meant for. The run's other rules read it too. */
  String rules() {
    return "CREATE RULE bulky ON things PARTITION BY subject WITHIN %d MILLISECONDS WHERE label LIKE 'bulky%%' AND risky HAVING COUNT(*) >= %d WITH PROBABILITY >= 0.7 QUIET %d MILLISECONDS;"
        .formatted(spanMs, random.nextInt(1, count), random.nextLong(spanMs / 16, spanMs / 2));
  }

  /** Schedules the events, most of them at one site. The clock is the cluster's. */
  void start(Timeline timeline, LongSupplier clock, Consumer<List<Event>> sender) {
    String home = pickSite();
    long instantMs = clock.getAsLong();
    for (int i = 0; i < count + STRAYS; i++) {
      boolean stray = i >= count;
      String site = stray || random.nextInt(8) == 0 ? pickSite() : home;
      List<Value> row = stray ? strayRow() : rowOfWideKey();
      boolean atInstant = !stray && sharesInstant && random.nextInt(8) > 0;
      timeline.after(
          random.nextLong(spanMs),
          () ->
              sender.accept(
                  List.of(new Event(atInstant ? instantMs : clock.getAsLong(), site, row))));
    }
  }

  private List<Value> rowOfWideKey() {
    String label = "bulky" + letters(random.nextInt(3 * MOST_CHARACTERS / 4, MOST_CHARACTERS));
    return ExtremeKeys.likely(values.eventValues(SUBJECT), label, 10, random);
  }

  private List<Value> strayRow() {
    List<Value> row = new ArrayList<>(values.eventValues(random.nextInt(8)));
    row.set(ExtremeKeys.LABEL, new Value.Text("a" + letters(MOST_CHARACTERS >> random.nextInt(4))));
    return row;
  }

  private String letters(int length) {
    StringBuilder text = new StringBuilder();
    random.ints(length, 'a', 'z' + 1).forEach(text::appendCodePoint);
    return text.toString();
  }

  private String pickSite() {
    return sites.get(random.nextInt(sites.size()));
  }
}
