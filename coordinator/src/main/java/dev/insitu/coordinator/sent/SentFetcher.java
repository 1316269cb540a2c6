package dev.insitu.coordinator.sent;

import dev.insitu.alertlog.sent.SentLog;
import dev.insitu.coordinator.liveness.ClusterView;
import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.WireException;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.proto.MessageBody;
import dev.insitu.protocol.proto.SentAnswer;
import dev.insitu.protocol.proto.SentQuestion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the events that this coordinator's log lacks, from the time that its team is active or
 * the standby, and answers the others' questions. Each event is in two locations, so one is left
 * after any loss.
 *
 * <p>Alerts that leave a site out wait for its events, so those are fetched at once, from whoever
 * has them. The others follow slowly, and cross between locations once: the team's first member
 * fetches them, and its teammates ask that. Either way, the events of the live windows come first.
 */
public final class SentFetcher {
  /** A worker takes about 10 ms for such a page, at either end. */
  private static final int PAGE_BYTES = 64 << 10;

  /** With so much at once, ten minutes of a site in a storm take five round trips. */
  private static final int URGENT_PAGE_BYTES = 3 * PAGE_BYTES;

  private static final int MOST_URGENT = 16;

  /** The other sites get so many pages at once, and so seldom: about 50,000 events a second. */
  private static final int MOST_SLOW = 2;

  private static final long SLOW_PAGE_MS = 50;

  /** So many pages may wait for the log's thread. */
  private static final int MOST_UNWRITTEN = 64;

  /** The next source is then asked too. A late answer still counts. */
  private static final long URGENT_PATIENCE_MS = 2 * Timeouts.ROUND_TRIP_MS;

  private static final long SLOW_PATIENCE_MS = Timeouts.ALERT_DEADLINE_MS;

  /** After nobody had a site's events. */
  private static final long REST_MS = 1_000;

  private enum Stage {
    DUE,
    ASKED,
    READING
  }

  /** One pass over a site's blocks. Rows have the same keys everywhere, so any source can go on. */
  private static final class Fetch {
    final long loads;
    SentQuestion question;
    Stage stage = Stage.DUE;
    long askedMs;

    /** Which of the sources is next. */
    int turn;

    /** How many in a row have had nothing. */
    int refusals;

    Fetch(long loads, SentQuestion question) {
      this.loads = loads;
      this.question = question;
    }
  }

  private final String node;
  private final Topology topology;
  private final SentLog log;
  private final Network network;
  private final Executor workers;
  private final Map<String, Fetch> fetches = new TreeMap<>();

  /** By site, when nobody had its events. */
  private final Map<String, Long> restingMs = new HashMap<>();

  /** The workers leave here what the control thread is to do. */
  private final Queue<Runnable> outcomes = new ConcurrentLinkedQueue<>();

  private PieceLimits limits = PieceLimits.USUAL;
  private long lastId;
  private long slowMs = Time.MIN_TIME;

  public SentFetcher(
      String node, Topology topology, SentLog log, Network network, Executor workers) {
    this.node = node;
    this.topology = topology;
    this.log = log;
    this.network = network;
    this.workers = workers;
  }

  public void setLimits(PieceLimits lower) {
    limits = lower;
  }

  /**
   * Returns whether the message was for it.
   *
   * @param isFit whether this coordinator's log is known to be that of the others
   */
  public boolean receive(String from, Message message, boolean isFit) {
    if (!(message instanceof Message.Envelope it) || Topology.indexOf(topology.teams(), from) < 0) {
      return false;
    } else if (it.body().hasSentQuestion()) {
      answer(from, it.body().getSentQuestion(), isFit);
    } else if (it.body().hasSentAnswer()) {
      receive(it.body().getSentAnswer());
    } else {
      return false;
    }
    return true;
  }

  private void answer(String from, SentQuestion question, boolean isFit) {
    if (!isFit) {
      send(from, SentAnswer.newBuilder().setId(question.getId()).build());
    } else {
      int mostBytes = limits.bytes(question.getUrgent() ? URGENT_PAGE_BYTES : PAGE_BYTES);
      workers.execute(
          () -> {
            SentAnswer answer = log.pages.answer(question, mostBytes);
            outcomes.add(() -> send(from, answer));
          });
    }
  }

  private void send(String to, SentAnswer answer) {
    network.send(to, new Message.Envelope(MessageBody.newBuilder().setSentAnswer(answer).build()));
  }

  private void receive(SentAnswer answer) {
    fetches.values().stream()
        .filter(it -> it.stage != Stage.READING && it.question.getId() == answer.getId())
        .findAny()
        .ifPresent(fetch -> take(fetch, answer));
  }

  private void take(Fetch fetch, SentAnswer answer) {
    if (answer.getRangesCount() == 0) {
      refuse(fetch);
      return;
    }
    SentQuestion question = fetch.question;
    fetch.stage = Stage.READING;
    workers.execute(
        () -> {
          try {
            log.pages.take(question, answer, fetch.loads);
            outcomes.add(() -> goOn(fetch, answer));
          } catch (WireException garbled) {
            outcomes.add(() -> refuse(fetch));
          }
        });
  }

  private static void refuse(Fetch fetch) {
    fetch.stage = Stage.DUE;
    fetch.turn++;
    fetch.refusals++;
  }

  private void goOn(Fetch fetch, SentAnswer answer) {
    fetch.stage = Stage.DUE;
    fetch.refusals = 0;
    fetch.question =
        fetch.question.toBuilder()
            .setId(++lastId)
            .clearRanges()
            .addAllRanges(answer.getRangesList())
            .setFrom(answer.getNext())
            .build();
    if (answer.getNext().isEmpty() || fetch.loads != log.pages.loads()) {
      fetches.remove(fetch.question.getSite(), fetch);
    }
  }

  /**
   * @param isSettled whether it has no shards to load or to copy, which matters more
   */
  public void poll(ClusterView view, boolean isSettled, long nowMs) {
    for (Runnable next; (next = outcomes.poll()) != null; ) {
      next.run();
    }
    if (!view.work().active()) {
      fetches.clear();
      return;
    }
    Set<String> urgent = log.leftOut.all();
    restingMs.values().removeIf(ms -> Math.abs(nowMs - ms) >= REST_MS);
    fetches.keySet().removeIf(site -> log.unfetched.rangesOf(site).isEmpty());
    fetches.forEach(
        (site, fetch) -> {
          long patienceMs = urgent.contains(site) ? URGENT_PATIENCE_MS : SLOW_PATIENCE_MS;
          if (fetch.stage == Stage.ASKED && Math.abs(nowMs - fetch.askedMs) > patienceMs) {
            fetch.stage = Stage.DUE;
            fetch.turn++;
          }
        });
    for (String site : urgent) {
      if (countUnderWay() < MOST_URGENT) {
        ask(site, view, true, nowMs);
      }
    }
    if (isSettled && Math.abs(nowMs - slowMs) >= SLOW_PAGE_MS && countUnderWay() < MOST_SLOW) {
      slowMs = nowMs;
      for (String site : sitesInTurn(nowMs)) {
        if (!urgent.contains(site) && ask(site, view, false, nowMs)) {
          break;
        }
      }
    }
  }

  private List<String> sitesInTurn(long nowMs) {
    List<String> sites = log.unfetched.sites();
    if (sites.isEmpty()) {
      return sites;
    }
    long fromMs = log.liveFromMs(nowMs);
    Map<Boolean, List<String>> byNeed =
        sites.stream()
            .collect(Collectors.partitioningBy(site -> log.unfetched.reach(site, fromMs)));
    return Stream.of(true, false).map(byNeed::get).flatMap(List::stream).toList();
  }

  private long countUnderWay() {
    return fetches.values().stream().filter(fetch -> fetch.stage != Stage.DUE).count();
  }

  /** Returns whether it has sent a question. */
  private boolean ask(String site, ClusterView view, boolean isUrgent, long nowMs) {
    Fetch fetch = fetches.computeIfAbsent(site, unused -> begin(site, nowMs));
    if (fetch == null || fetch.stage != Stage.DUE || log.pages.unwritten() >= MOST_UNWRITTEN) {
      return false;
    }
    List<String> sources = sourcesIn(view, isUrgent);
    if (fetch.refusals >= sources.size()) {
      fetches.remove(site);
      restingMs.put(site, nowMs);
      return false;
    }
    fetch.stage = Stage.ASKED;
    fetch.askedMs = nowMs;
    MessageBody body =
        MessageBody.newBuilder()
            .setSentQuestion(fetch.question.toBuilder().setUrgent(isUrgent))
            .build();
    network.send(sources.get(fetch.turn % sources.size()), new Message.Envelope(body));
    return true;
  }

  private @Nullable Fetch begin(String site, long nowMs) {
    long loads = log.pages.loads();
    // The first test reads no row, as a rule, and hundreds of slow sites are tried in each poll.
    if (!log.unfetched.reach(site, Long.MIN_VALUE)
        || log.pages.hasUnwritten(site)
        || restingMs.containsKey(site)
        || log.unfetched.rangesOf(site).isEmpty()) {
      return null;
    }
    long liveMs = log.liveFromMs(nowMs);
    SentQuestion question =
        log.pages.question(site, log.unfetched.reach(site, liveMs) ? liveMs : Time.MIN_TIME);
    // An answer to a question from before a restart must not fit.
    lastId = Math.max(lastId + 1, nowMs << Byte.SIZE);
    return new Fetch(loads, question.toBuilder().setId(lastId).build());
  }

  /** The likeliest come first: those of the other team that works, who are known to be alive. */
  private List<String> sourcesIn(ClusterView view, boolean isUrgent) {
    String first = view.work().lead();
    if (!isUrgent && !first.equals(node)) {
      return List.of(first);
    }
    List<String> others =
        new ArrayList<>((view.isStandby() ? view.assignment() : view.standby()).members());
    Set<String> sources =
        new LinkedHashSet<>(others.subList(Math.max(0, others.size() - 1), others.size()));
    sources.addAll(topology.voters());
    topology.teams().forEach(team -> sources.addAll(team.members()));
    sources.remove(node);
    return List.copyOf(sources);
  }
}
