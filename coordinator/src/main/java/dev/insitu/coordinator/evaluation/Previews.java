package dev.insitu.coordinator.evaluation;

import dev.insitu.protocol.message.Preview;
import java.util.List;
import java.util.stream.Stream;

/** The previews of an unbroken run of one site's reports that have yet to come. Immutable. */
public final class Previews {
  public static final Previews NONE = new Previews(List.of());

  private final List<Preview> run;

  private Previews(List<Preview> run) {
    this.run = run;
  }

  /** One that does not follow the last begins a new run. */
  public Previews and(Preview later) {
    boolean follows = !run.isEmpty() && later.first == run.get(run.size() - 1).next;
    List<Preview> longer =
        follows ? Stream.concat(run.stream(), Stream.of(later)).toList() : List.of(later);
    return longer.stream().mapToLong(Preview::bytes).sum() > Preview.MOST_BYTES
        ? this
        : new Previews(longer);
  }

  public boolean endWith(Preview last) {
    return !run.isEmpty() && run.get(run.size() - 1) == last;
  }

  public boolean mention(int slot) {
    return run.stream().anyMatch(preview -> preview.mentions(slot));
  }

  /** Without those whose reports all lie before this one. */
  public Previews from(long report) {
    return run.isEmpty() || run.get(0).next > report
        ? this
        : new Previews(run.stream().filter(preview -> preview.next > report).toList());
  }

  /** Whether they leave out none of the reports from this one on, up to their end. */
  public boolean beginBy(long report) {
    return !run.isEmpty() && run.get(0).first <= report;
  }

  /** The last beat that any of their reports closes. */
  long lastBeat() {
    return run.isEmpty() ? Long.MIN_VALUE : run.get(run.size() - 1).closedBeat;
  }

  /** The last beat that is sure to be closed before the site speaks of this slot again. */
  long lastBeatWithout(int slot) {
    long beat = Long.MIN_VALUE;
    for (int i = 0; i < run.size() && !run.get(i).mentions(slot); i++) {
      beat = run.get(i).closedBeat;
    }
    return beat;
  }
}
