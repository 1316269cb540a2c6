package dev.insitu.api.console;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.catalog.Selection;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Roster;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import dev.insitu.rules.RuleNotes;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.TableSchema;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How a rule is watched, in words and numbers. The numbers are weights, of which a hit needs 1, and
 * come from the same {@link Lane} that sites filter with.
 *
 * @param sites how many the allowances are shared among, with any room kept for more
 * @param filters the derived ones; the first is in use until traffic shows a lighter one
 * @param sharesWith the other rules of its lane
 * @param columnsSent what a pushed event carries, besides its time
 */
public record Explanation(
    String rule,
    int sites,
    List<String> filters,
    List<String> sharesWith,
    List<String> columnsSent,
    double heaviestEvent,
    double allowance,
    double firstClaim,
    List<Paragraph> words) {

  // Their sum was measured for two columns of calls. See docs/sizing.md.
  private static final int ARCHIVED_EVENT_BYTES = 24;
  private static final int ARCHIVED_COLUMN_BYTES = 6;

  // Measured for rows of phone numbers. See docs/tables.md.
  private static final int ROW_BYTES = 7;
  private static final int VALUE_BYTES = 6;

  public record Paragraph(String title, String text) {}

  /** Explains one of the rules that share a lane, in a cluster with these sites. */
  public static Explanation of(Rule rule, List<Rule> laneRules, Plan plan, Roster roster) {
    Lane lane =
        new Lane(
            LaneSpec.of(0, plan, laneRules, FeatureLevel.NEWEST),
            new Script(rule.stream().sources(), laneRules).catalogStreams());
    LaneRule member = lane.members().get(laneRules.indexOf(rule));
    double scale = member.share(member.filterInUse());
    Explanation numbers =
        new Explanation(
            rule.name(),
            rule.sites().isEmpty() ? roster.shares() : rule.sites().size(),
            Stream.concat(
                    Stream.of(member.filters().get(member.filterInUse())),
                    member.candidates().stream())
                .distinct()
                .map(Filter::describe)
                .toList(),
            laneRules.stream().map(Rule::name).filter(name -> !name.equals(rule.name())).toList(),
            columnsSent(member),
            member.heaviest() / scale,
            WeightLevel.weight(lane.allowance(member, roster, roster.seats().get(0))) / scale,
            plan == Plan.ADAPTIVE ? WeightLevel.weight(Lane.STANDARD_CLAIM) / scale : 0,
            List.of());
    return numbers.inWords(rule, lane);
  }

  private static List<String> columnsSent(LaneRule member) {
    Rule rule = member.rule();
    return IntStream.range(0, rule.stream().columns().size())
        .filter(column -> column == rule.keyColumn() || member.columns().columns().get(column))
        .mapToObj(column -> rule.stream().columns().get(column).name())
        .toList();
  }

  private Explanation inWords(Rule parsed, Lane lane) {
    String key = parsed.key().describe(parsed.stream());
    List<Paragraph> text = new ArrayList<>();
    text.add(new Paragraph("Filter", filterInUse(key, parsed.withinMs())));
    if (filters.size() > 1) {
      text.add(new Paragraph("In reserve", otherFilters()));
    }
    text.add(new Paragraph("Lane", sharing()));
    if (parsed.settles()) {
      text.add(
          new Paragraph(
              "Settling",
              ("A late event can undo this rule, so its filter rests only on what none can undo. A window that the filter leaves in doubt is pulled whole,"
                      + " and is judged once, %s after its end. It gets no verdict while any of the rule's sites is unreachable.")
                  .formatted(span(parsed.settleMs()))));
    }
    if (!lane.lists().isEmpty()) {
      text.add(
          new Paragraph(
              "Lists",
              "Each site looks its events up in its own copy of %s, and sends only the answers. A change of a list sends no event and makes no new version of the rule."
                  .formatted(String.join(" and ", lane.lists()))));
    }
    if (!parsed.tables().isEmpty()) {
      text.add(new Paragraph("Tables", tables(parsed)));
    }
    if (Selection.isNeededBy(parsed)) {
      text.add(new Paragraph("Disk", disk(parsed)));
    }
    if (allowance > 0) {
      text.add(new Paragraph("Allowance", allowanceOfEach(key, lane)));
    }
    if (lane.plan() == Plan.ADAPTIVE) {
      text.add(new Paragraph("First claim", claims(key)));
    }
    text.add(new Paragraph("Plan", plan(lane.plan(), key)));
    RuleNotes.of(parsed).forEach(note -> text.add(new Paragraph("Note", note)));
    return new Explanation(
        rule, sites, filters, sharesWith, columnsSent, heaviestEvent, allowance, firstClaim, text);
  }

  private String tables(Rule parsed) {
    return ("Every site gets the whole of %s, with all columns. A row takes its line about %d bytes, and %d more for each number or short text that differs from the rows around it."
            + " So a million rows of two such values take %d MB to each site, and %,d MB to all %d. Later uploads send only the rows that differ.")
        .formatted(
            String.join(" and ", parsed.tables().stream().map(TableSchema::name).toList()),
            ROW_BYTES,
            VALUE_BYTES,
            ROW_BYTES + 2 * VALUE_BYTES,
            (long) sites * (ROW_BYTES + 2 * VALUE_BYTES),
            sites);
  }

  private String filterInUse(String key, long withinMs) {
    return "%s. One %s's events can't be a hit while they weigh less than 1 in %s, over all sites."
        .formatted(filters.get(0), key, span(withinMs));
  }

  private String otherFilters() {
    return String.join(". ", filters.subList(1, filters.size()))
        + ". Any one filter suffices. Sites weigh samples of their traffic under each, and the"
        + " cluster changes to one that proves much lighter.";
  }

  private String sharing() {
    String company =
        sharesWith.isEmpty()
            ? "The rule has a lane of its own."
            : "The rule shares an index, first claims and pushed events with %s, and has ceilings of its own."
                .formatted(String.join(", ", sharesWith));
    return "%s One event weighs at most %s. A pushed event carries its time and %s."
        .formatted(company, rounded(heaviestEvent), String.join(", ", columnsSent));
  }

  private static String disk(Rule rule) {
    List<Schema.Column> kept =
        rule.columns().stream().mapToObj(rule.stream().columns()::get).toList();
    int bytes = ARCHIVED_EVENT_BYTES + ARCHIVED_COLUMN_BYTES * kept.size();
    return ("Each member of a site archives the relevant events, with only %s, in about %d bytes each if their texts are short."
            + " That comes to %s MB for every relevant event a second. No other event is kept longer for this rule.")
        .formatted(
            Stream.concat(Stream.of("their time"), kept.stream().map(Schema.Column::name))
                .collect(Collectors.joining(", ")),
            bytes,
            rounded(bytes * (rule.withinMs() + Time.KEPT_MS) / 1e9));
  }

  private String allowanceOfEach(String key, Lane lane) {
    String meaning =
        allowance >= heaviestEvent
            ? "A site's part is room for at least %,d events."
                .formatted((long) (allowance / heaviestEvent))
            : "A site's part is %s%% of the heaviest event."
                .formatted(rounded(100 * allowance / heaviestEvent));
    return ("Each of up to %,d sites may hold %s for any %s without a word; together that is at"
            + " most %s. %s")
        .formatted(sites, rounded(allowance), key, rounded(lane.allowances()), meaning);
  }

  private String claims(String key) {
    return ("A site that needs more for one %s claims %s, and waits for no answer. It takes %,d"
            + " such claims side by side to reach 1.")
        .formatted(key, rounded(firstClaim), (long) Math.ceil(1 / firstClaim));
  }

  private static String plan(Plan plan, String key) {
    return switch (plan) {
      case CENTRAL -> "Central: every relevant event is pushed to the coordinators.";
      case EVEN ->
          ("Even: a site that passes its allowance for one %s says so, and that %s's events are"
                  + " pulled from all sites.")
              .formatted(key, key);
      case ADAPTIVE ->
          ("Adaptive: events are pulled only when what is known of one %s, and what sites may still"
                  + " hold of it, could be a hit. By measured cost, each site keeps its allowance and"
                  + " answers every pull, or claims every key and hears only of those, or pushes"
                  + " every event where filtering does not pay. The alerts are the same each way.")
              .formatted(key);
    };
  }

  private static String span(long ms) {
    if (ms > 3_600_000 && ms % 3_600_000 == 0) {
      long hours = Duration.ofMillis(ms).toHours();
      return hours > 24 && hours % 24 == 0 ? hours / 24 + " days" : hours + " h";
    }
    return ms % 60_000 == 0 ? ms / 60_000 + " min" : rounded(ms / 1000.0) + " s";
  }

  private static String rounded(double number) {
    return BigDecimal.valueOf(number)
        .round(new MathContext(3))
        .stripTrailingZeros()
        .toPlainString();
  }
}
