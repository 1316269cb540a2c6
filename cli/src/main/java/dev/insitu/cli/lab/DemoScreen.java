package dev.insitu.cli.lab;

import dev.insitu.lab.bench.Demo;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.protocol.message.AlertCommands.Alert;
import dev.insitu.protocol.message.AlertCommands.Exhibit;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.io.PrintStream;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import picocli.CommandLine.Help.Ansi;

/** The demo's output: alerts scroll by, and on a terminal the totals stay live beneath them. */
final class DemoScreen implements Demo.Audience {
  private static final DateTimeFormatter CLOCK =
      DateTimeFormatter.ofPattern("HH:mm:ss.S").withZone(ZoneId.systemDefault());
  private static final long RECENT_MS = 10_000;
  private static final int BAR_WIDTH = 32;
  private static final int MOST_CALLS_SHOWN = 6;
  private static final double SUSPECT = 0.5;

  private final PrintStream out;
  private final boolean terminal;
  private final Ansi ansi;
  private final Deque<Demo.Tally> recent = new ArrayDeque<>();
  private String footer = "";
  private long nextPlainFooterMs = RECENT_MS;
  private int alerts;
  private boolean over;

  DemoScreen(PrintStream out, boolean terminal) {
    this.out = out;
    this.terminal = terminal;
    this.ansi = terminal && System.getenv("NO_COLOR") == null ? Ansi.ON : Ansi.OFF;
  }

  void introduce(ClusterSpec spec) {
    print(
        """
        @|bold Insitu|@ finds fraud that spans many sites while almost no data leaves them.

        This starts %d sites of three processes each and %d coordinators, %d ms apart, with
        the rules in examples/rules.sql. Among the calls, a few frauds hop from site to site.
        Here premium_roaming also bars its phone at every site, with THEN ADD KEY TO LIST.
        """
            .formatted(spec.sites(), spec.coordinators(), spec.roundTripMs()));
  }

  void note(String text) {
    print("@|faint " + text + "|@");
  }

  void begin(String coordinatorUrl, String token) {
    print(
        """

        Open the console: @|bold,underline %2$s/#token=%1$s|@

        Or read the alert log yourself:
          curl -H 'Authorization: Bearer %1$s' %2$s/v1/alerts

        The bar for @|bold Insitu|@ is every byte between places, counted outside the nodes. Unlike the
        console's chart of the sites' links, it has the coordinators' own traffic too.
        @|bold Centralizing|@ is the same calls run through the same compression, with only the
        columns that the rules read, and with no charge for headers, TLS or heartbeats.
        Every phone is new to its site at first, so Insitu gets cheaper as it runs. Ctrl-C stops.
        """
            .formatted(token, coordinatorUrl));
  }

  @Override
  public synchronized void alert(Alert alert, long seenAtMs) {
    if (over) {
      return;
    }
    alerts += alert.revision() ? 0 : 1;
    StringBuilder text =
        new StringBuilder(
            "@|bold,red %s|@ @|bold %s|@ %s  probability @|bold %.3f|@  %.1f s after the call\n"
                .formatted(
                    alert.revision() ? "REVISED" : "ALERT",
                    alert.rule(),
                    alert.key(),
                    alert.probability(),
                    (seenAtMs - alert.endMs()) / 1000.0));
    List<Event> shown =
        alert.evidence().stream()
            .map(Exhibit::event)
            .filter(call -> Math.max(score(call, 3), score(call, 4)) >= SUSPECT)
            .limit(MOST_CALLS_SHOWN)
            .sorted(Comparator.comparingLong(Event::time))
            .toList();
    shown.forEach(call -> text.append(describe(call)));
    if (shown.size() < alert.evidence().size()) {
      text.append("  @|faint and %d more|@\n".formatted(alert.evidence().size() - shown.size()));
    }
    print(text.toString());
  }

  @Override
  public synchronized void barred(Alert alert, String site, long seenAtMs) {
    if (!over) {
      print(
          "@|bold,magenta BARRED|@ %s  a switch at @|cyan %s|@ is told so %.1f s after the call\n"
              .formatted(alert.key(), site, (seenAtMs - alert.endMs()) / 1000.0));
    }
  }

  @Override
  public synchronized void tally(Demo.Tally now) {
    recent.addLast(now);
    while (now.elapsedMs() - recent.getFirst().elapsedMs() > RECENT_MS) {
      recent.removeFirst();
    }
    Demo.Tally then = recent.getFirst();
    double thousands = Math.max(1, now.events() - then.events()) / 1000.0;
    double ours = (now.wireBytes() - then.wireBytes()) / thousands;
    double central = (now.centralBytes() - then.centralBytes()) / thousands;
    double most = Math.max(1, Math.max(ours, central));
    String totals =
        "%d s, %,d calls, %d alerts. Bytes per 1,000 calls, lately:\n"
                .formatted(now.elapsedMs() / 1000, now.events(), alerts)
            + bar("Insitu", "green", ours, most)
            + bar("Centralizing", "yellow", central, most);
    if (terminal) {
      eraseFooter();
      footer = ansi.string(totals);
      out.print(footer);
    } else if (now.elapsedMs() >= nextPlainFooterMs) {
      nextPlainFooterMs += RECENT_MS;
      print(totals);
    }
  }

  synchronized void sumUp() {
    over = true;
    eraseFooter();
    footer = "";
    if (!recent.isEmpty()) {
      Demo.Tally last = recent.getLast();
      print(
          "%,d calls gave %d alerts. @|bold Insitu sent %,d kB|@; centralizing takes at least %,d kB."
              .formatted(
                  last.events(), alerts, last.wireBytes() / 1000, last.centralBytes() / 1000));
    }
  }

  private static String describe(Event call) {
    return "  %s  at @|cyan %-3s|@ to %s  %4d s  premium %.2f  abroad %.2f\n"
        .formatted(
            CLOCK.format(Instant.ofEpochMilli(call.time())),
            call.site(),
            ((Value.Text) call.values().get(1)).text(),
            ((Value.Int) call.values().get(2)).number(),
            score(call, 3),
            score(call, 4));
  }

  private static double score(Event call, int column) {
    return ((Value.Chance) call.values().get(column)).probability();
  }

  private String bar(String name, String colour, double value, double most) {

    String bar = "#".repeat(Math.max(1, (int) Math.round(BAR_WIDTH * value / most)));
    return "  %-12s %,7.0f @|%s %s|@\n".formatted(name, value, colour, bar);
  }

  private synchronized void print(String markup) {
    eraseFooter();
    out.println(ansi.string(markup));
    out.print(footer);
  }

  private void eraseFooter() {
    if (!footer.isEmpty()) {
      out.print("\r\033[" + footer.lines().count() + "A\033[J");
    }
  }
}
