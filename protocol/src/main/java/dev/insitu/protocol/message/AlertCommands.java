package dev.insitu.protocol.message;

import dev.insitu.protocol.proto.ActionOutcome;
import dev.insitu.rules.Event;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link Command}s that carry verdicts. */
public interface AlertCommands {
  /** A command that, once accepted, is a record of the alert log. */
  sealed interface Published extends Command {
    long raisedAtMs();

    /** It is empty for a gap that concerns all rules. */
    String rule();
  }

  /**
   * An alert, or the revision of one. Its evidence has every column, in the stream's order.
   *
   * @param seats while it is proposed, how many sites its owner had ever heard of
   * @param summary null in a record that was raised before feature level 9
   * @param action what its rule's THEN has done. Only a record of the log has one.
   */
  record Alert(
      boolean revision,
      String rule,
      int version,
      String stream,
      String key,
      long endMs,
      double probability,
      long asOfMs,
      long raisedAtMs,
      List<String> unheard,
      List<Exhibit> evidence,
      int seats,
      @Nullable AlertSummary summary,
      @Nullable ActionOutcome action)
      implements Published {
    /** It holds whatever sites there are, as does every record of the log. */
    public static final int ANY_SEATS = Integer.MAX_VALUE;

    public Alert(
        boolean revision,
        String rule,
        int version,
        String stream,
        String key,
        long endMs,
        double probability,
        long asOfMs,
        long raisedAtMs,
        List<String> unheard,
        List<Exhibit> evidence) {
      this(
          revision,
          rule,
          version,
          stream,
          key,
          endMs,
          probability,
          asOfMs,
          raisedAtMs,
          unheard,
          evidence,
          ANY_SEATS,
          null,
          null);
    }

    public Alert(
        boolean revision,
        String rule,
        int version,
        String stream,
        String key,
        long endMs,
        double probability,
        long asOfMs,
        long raisedAtMs,
        List<String> unheard,
        List<Exhibit> evidence,
        int seats,
        @Nullable AlertSummary summary) {
      this(
          revision,
          rule,
          version,
          stream,
          key,
          endMs,
          probability,
          asOfMs,
          raisedAtMs,
          unheard,
          evidence,
          seats,
          summary,
          null);
    }

    /** Names the match; a revision has the same. */
    public String id() {
      return rule + "/" + version + "/" + key + "/" + endMs;
    }

    public Alert withoutEvidence() {
      return withEvidence(List.of()).withSummary(null);
    }

    public Alert withSummary(@Nullable AlertSummary other) {
      return with(probability, unheard, evidence, seats, other, action);
    }

    public Alert withAction(@Nullable ActionOutcome outcome) {
      return with(probability, unheard, evidence, seats, summary, outcome);
    }

    public Alert withUnheard(List<String> sites) {
      return with(probability, sites, evidence, seats, summary, action);
    }

    public Alert withProbability(double other) {
      return with(other, unheard, evidence, seats, summary, action);
    }

    public Alert withEvidence(List<Exhibit> exhibits) {
      return with(probability, unheard, exhibits, seats, summary, action);
    }

    public Alert withSeats(int known) {
      return with(probability, unheard, evidence, known, summary, action);
    }

    private Alert with(
        double probability,
        List<String> unheard,
        List<Exhibit> evidence,
        int seats,
        @Nullable AlertSummary summary,
        @Nullable ActionOutcome action) {
      return new Alert(
          revision,
          rule,
          version,
          stream,
          key,
          endMs,
          probability,
          asOfMs,
          raisedAtMs,
          unheard,
          evidence,
          seats,
          summary,
          action);
    }
  }

  record Exhibit(long seq, Event event) {}

  /**
   * One of the parts that hold the events of an alert's window, so that any owner can revise it.
   *
   * @param window names the alert and the instant up to which the events were saved. It has no
   *     evidence, and its {@code unheard} are the sites whose events are left out.
   * @param inBlocks stand for further events, from level 15 on
   */
  record Counted(
      Alert window, int part, int parts, List<CountedEvent> events, List<InBlocks> inBlocks)
      implements Command {
    public Counted(Alert window, int part, int parts, List<CountedEvent> events) {
      this(window, part, parts, events, List.of());
    }
  }

  /**
   * So many of a site's events that the log's blocks have: those of the window from this number on
   * that count for the rule, and are not among the {@link Counted#events}.
   *
   * @param checksum of their numbers and times
   */
  record InBlocks(String site, long firstSeq, int count, int checksum) {}

  /** Its {@code seq} is negative unless it is an exhibit. */
  record CountedEvent(long seq, long savedBeat, Event event) {}

  /**
   * Matches that end in this span and waited for this site may have been missed. A rule that waits
   * for all sites gets a gap of its own too, as its matches need not have an event there.
   *
   * @param rule empty, unless only this rule's matches are meant. For {@link #ALL_SITES}, a
   *     proposed gap also makes the log drop the rule's versions that had ended by the end of the
   *     span.
   */
  record Gap(String site, long fromMs, long untilMs, long raisedAtMs, String rule)
      implements Published {
    /**
     * In place of a site. Without a rule, the log was restored or emptied, and may have lost
     * records.
     */
    public static final String ALL_SITES = "*";

    public Gap(String site, long fromMs, long untilMs, long raisedAtMs) {
      this(site, fromMs, untilMs, raisedAtMs, "");
    }

    public boolean concerns(String name) {
      return rule.isEmpty() || rule.equals(name);
    }
  }

  /**
   * Windows that wait for unheard sites. Each replaces what the log has of its rule, key and end,
   * and one that waits for no site is removed.
   */
  record Pending(List<PendingWindow> windows) implements Command {}
}
