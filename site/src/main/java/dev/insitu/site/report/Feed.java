package dev.insitu.site.report;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Credits;
import dev.insitu.protocol.message.LineBytes;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.site.log.Notes;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.restate.Restater;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Sends the site's committed reports to one gateway by one path, and then any restatements. */
final class Feed {
  /** A message holds at most about so many notes, unless one report or one key has more. */
  private static final int NOTES_PER_MESSAGE = 512;

  /** The first answer to a subscription is short, as the subscriber waits for a sign of life. */
  private static final int NOTES_PER_GREETING = 128;

  /** Reports are merged only up to this size, so that a busy line keeps bringing signs of life. */
  private static final int MERGED_BYTES = Reporter.LINE_BYTES_PER_REPORT;

  /** Merged reports share one time, so that time is only so rough. */
  private static final int MOST_MERGED = 64;

  /** A subscriber that has missed the reports of so long a time is owed a backlog. */
  private static final long BACKLOG_MS = 4_000;

  /** A gateway lets more than this pass between its tries, unless they have waited in a cut. */
  static final long SAME_TRY_MS = 200;

  final long epoch;
  final Restater restater;
  final LineWindow window;

  private final SiteState state;
  private final Consumer<Message> send;
  private final BooleanSupplier congested;

  /**
   * Where the latest messages of reports ended. Reports that are asked for again are not merged
   * across these. The first copies may yet arrive, and a gateway can't use half of a message.
   */
  private final TreeSet<Long> ends = new TreeSet<>();

  /** Nor across these, since a team that was active gets from the next what it has partly read. */
  private final MessageEnds.View atOtherGateways;

  private final Previewer previewer;
  private final CreditBalance credit = new CreditBalance();
  private long outOfCreditMs = Time.MIN_TIME;
  private long next;
  private boolean greeted;

  /** The report at which the last try for a backlog began, and when. */
  private long tried;

  private long triedMs = Time.MIN_TIME;

  /** When it last began to wait for the gateway's choice of a path, and whether it still does. */
  private long offeredMs = Time.MIN_TIME;

  private boolean awaitsChoice;

  /**
   * The report that a try has wanted and not got, or -1, and whether that try has been answered.
   */
  private long doubted = -1;

  private boolean owesGreeting;

  /** Whether it is a detour that has much to send, and that the gateway has not chosen. */
  private boolean isSpare;

  /** Whether large reports have been sent since the last restatement. */
  private boolean restatersTurn;

  Feed(
      SiteState state,
      long epoch,
      Consumer<Message> send,
      BooleanSupplier congested,
      LineWindow window,
      MessageEnds.View atOtherGateways) {
    this.atOtherGateways = atOtherGateways;
    this.window = window;
    this.state = state;
    this.epoch = epoch;
    this.send = send;
    this.congested = congested;
    this.restater = new Restater(state);
    this.previewer = new Previewer(state);
  }

  /**
   * Begins again at this report. The tries that have waited in a cut arrive together, and only the
   * first is answered, or each would put the whole backlog on the line.
   *
   * <p>If much has been sent since, it may only be late, and sending it again would make it later.
   * The greeting is then empty. It arrives after all that, so the answer shows what was lost.
   *
   * @param isFavoured whether the path is direct or chosen
   * @param isRepeated whether the gateway has tried before just now
   */
  void onTry(long report, boolean isFavoured, boolean isRepeated, long nowMs) {
    if (report == tried && Math.abs(nowMs - triedMs) < SAME_TRY_MS) {
      return;
    }
    tried = report;
    triedMs = isInBacklog(report) ? nowMs : Time.MIN_TIME;
    boolean mayBeLate = hasSentMuchFrom(report);
    isSpare = !mayBeLate && !isFavoured && isMuch(report, state.backlog().next());
    if (!mayBeLate) {
      seek(report);
    }

    if (mayBeLate || (isSpare && isRepeated)) {
      doubted = report;
      owesGreeting = true;
      greeted = true;
    } else if (isInBacklog(report) && Math.abs(nowMs - offeredMs) >= BACKLOG_MS) {
      offeredMs = nowMs;
      awaitsChoice = true;
    }
  }

  /** The gateway has chosen this path, and has had the reports before this one by another. */
  void onKept(long report, boolean isDirect) {
    // It leaves a detour as soon as the direct path answers.
    awaitsChoice &= !isDirect;
    if ((report == doubted || isSpare) && state.backlog().reaches(report)) {
      credit.onRewound();
      previewer.reset();
      next = report;
      doubted = -1;
    }
    isSpare = false;
    if (greeted && next < report && isInBacklog(next) && state.backlog().reaches(report)) {
      next = report;
    }
  }

  void onGrant(long fromReport, long credits) {
    credit.onGrant(fromReport, credits);
  }

  boolean hasSentMuchFrom(long report) {
    return greeted && !isSpare && isMuch(report, next);
  }

  /**
   * Whether the reports in a range hold more than a greeting should, and one is kept before them.
   */
  private boolean isMuch(long first, long until) {
    ReportBuffer backlog = state.backlog();
    int notes = 0;
    for (long number = first;
        backlog.reaches(first - 1) && number < until && notes <= NOTES_PER_GREETING;
        number++) {
      notes += backlog.get(number).notes().size();
    }
    return notes > NOTES_PER_GREETING;
  }

  private void sendEmptyGreeting() {
    owesGreeting = false;
    if (state.backlog().reaches(tried - 1)) {
      long closedBeat = state.backlog().get(tried - 1).closedBeat();
      send.accept(
          new Message.Reports(
              Shards.ALL,
              true,
              tried,
              tried,
              closedBeat,
              0,
              state.catalogVersion(),
              true,
              List.of()));
    }
  }

  private void seek(long report) {
    doubted = -1;
    owesGreeting = false;
    credit.onRewound();
    previewer.reset();
    next = report;
    greeted = false;
  }

  private boolean isInBacklog(long report) {
    ReportBuffer backlog = state.backlog();
    return backlog.reaches(report)
        && report < backlog.next()
        && (state.reportedBeat() - backlog.get(report).closedBeat()) * state.topology().beatMs()
            >= BACKLOG_MS;
  }

  /** Sends what is due, and a preview of what must wait. */
  void pump(long nowMs) {
    sendDue(nowMs);
    if (!hasDueReports()) {
      previewer.reset();
    } else if (greeted && !isSpare && (previewer.hasBegun() || !isInBacklog(next))) {
      // No verdict waits for the backlog of an outage, so that needs none.
      Message.Envelope preview = previewer.poll(next);
      if (preview != null) {
        send(preview, preview.body().getSerializedSize());
      }
    }
  }

  /** It goes on for as long as the link takes it and the credit lasts. */
  private void sendDue(long nowMs) {
    window.poll(nowMs);
    // Without credit the direct path may not greet, and a detour must not win for that.
    if (owesGreeting && (!isSpare || canAfford(0)) && !congested.getAsBoolean()) {
      sendEmptyGreeting();
    }
    long beat = state.topology().beatOf(nowMs);
    while ((hasDueReports() || restater.isDue(beat)) && !congested.getAsBoolean()) {
      if (greeted && (isSpare || (awaitsChoice && Math.abs(nowMs - offeredMs) < 2 * SAME_TRY_MS))) {
        // Each path that is being tried would else carry the whole backlog.
        return;
      } else if (!canAfford(0)) {
        if (Math.abs(nowMs - outOfCreditMs) >= Message.OutOfCredit.EVERY_MS) {
          outOfCreditMs = nowMs;
          send.accept(new Message.OutOfCredit());
        }
        return;
      }
      // A restatement shows the state after the latest report, so it must not pass any.
      if (isBehind()) {
        Message.Reports reports = nextStretch();
        int bytes = Notes.guessBytes(reports.statements());
        send(reports, bytes);
        window.onSent(bytes);
        restatersTurn |= bytes >= LineBytes.LARGE;
      } else {
        Message.Restatements restated = restater.next(beat);
        send(restated, Notes.guessBytes(restated.statements()));
        restatersTurn = false;
      }
    }
  }

  /** Whether an urgent restatement waits behind large reports, and would wait behind more. */
  boolean holdsUpRestatement() {
    return restatersTurn && restater.hasUrgent();
  }

  private void send(Message message, int bytes) {
    if (bytes >= LineBytes.LARGE) {
      send.accept(new Message.Announcement(bytes));
    }
    send.accept(message);
  }

  /** The small steps of a catch-up are gathered, as each message has its headers. */
  boolean hasDueReports() {
    ReportBuffer backlog = state.backlog();
    if (!greeted || !backlog.reaches(next) || backlog.next() - next >= MOST_MERGED) {
      return true;
    }
    int notes = 0;
    for (long number = next; number < backlog.next(); number++) {
      notes += backlog.get(number).notes().size();
      if (!backlog.get(number).mayWait() || notes >= NOTES_PER_GREETING) {
        return true;
      }
    }
    return false;
  }

  /** Whether the next report, if there is one, may be sent after so many further credits. */
  private boolean canAfford(long credits) {
    ReportBuffer backlog = state.backlog();
    return credits < credit.left()
        || !backlog.reaches(next)
        || next == backlog.next()
        || backlog.get(next).notes().isEmpty();
  }

  private boolean isBehind() {
    return !greeted || next != state.backlog().next();
  }

  private Message.Reports nextStretch() {
    if (!state.backlog().reaches(next)) {
      seek(state.backlog().next());
    }
    long first = next;
    boolean greeting = !greeted;
    greeted = true;
    List<Statement> statements = new ArrayList<>();
    int bytes = 0;
    long credits = 0;
    long closedBeat = state.reportedBeat();
    long oldestMs = Time.MAX_TIME;
    boolean answers = greeting;
    for (;
        next < state.backlog().next()
            && next - first < state.limits().items(MOST_MERGED)
            && bytes < MERGED_BYTES
            && canAfford(credits)
            && (next == first || !(ends.contains(next) || atOtherGateways.has(next)));
        next++) {
      ReportBuffer.Filed report = state.backlog().get(next);
      if (next > first
          && statements.size() + report.notes().size()
              > state.limits().items(greeting ? NOTES_PER_GREETING : NOTES_PER_MESSAGE)) {
        break;
      }
      List<Statement> more = Notes.toStatements(state, report.notes());
      statements.addAll(more);
      bytes += Notes.guessBytes(more);
      credits += Credits.of(more);
      closedBeat = report.closedBeat();
      oldestMs = Math.min(oldestMs, report.oldestMs());
      answers |= report.answers();
    }
    credit.onSent(next, credits);
    atOtherGateways.tell(next);
    if (ends.add(next) && ends.size() > MessageEnds.REMEMBERED) {
      ends.pollFirst();
    }
    return new Message.Reports(
        Shards.ALL,
        greeting,
        first,
        next,
        closedBeat,
        Notes.lateMinutes(state, closedBeat, oldestMs),
        state.catalogVersion(),
        answers,
        statements);
  }
}
