package dev.insitu.coordinator.investigation;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.WireException;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.proto.EventAnswer;
import dev.insitu.protocol.proto.EventAnswers;
import dev.insitu.protocol.proto.EventQuestions;
import dev.insitu.protocol.proto.MessageBody;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs this coordinator's investigations, and passes on the questions of the others. All questions
 * that are due go out together in rounds, one message for each site, since the packets cost more
 * than what is in them. All calls must come from one thread, and their times from a monotonic
 * clock.
 */
public final class Investigator {
  /** The least time between two rounds. */
  static final long ROUND_MS = 200;

  /** It bounds the memory, and the size of a round. */
  static final int MOST_OPEN = 32;

  private final String self;
  private final Supplier<Topology> topology;
  private final Network network;
  private final Map<Integer, Investigation> open = new LinkedHashMap<>();
  private SitePaths paths;
  private int lastId;
  private long roundMs = Time.MIN_TIME;

  /** The first id must differ from those of this node's last run, whose answers may yet come. */
  public Investigator(String self, Supplier<Topology> topology, Network network, int firstId) {
    this.self = self;
    this.topology = topology;
    this.network = network;
    this.paths = new SitePaths(self, topology.get());
    this.lastId = firstId;
  }

  public static boolean handles(Message message) {
    return message instanceof Message.Envelope envelope
        && (envelope.body().hasEventQuestions() || envelope.body().hasEventAnswers());
  }

  /** The result comes within a few seconds, and never fails. It is empty if too many are open. */
  public Optional<CompletableFuture<Findings>> ask(EventSearch search, long nowMs) {
    if (open.size() >= MOST_OPEN) {
      return Optional.empty();
    }
    Investigation investigation = new Investigation(++lastId, search, paths().sites(), nowMs);
    open.put(lastId, investigation);
    return Optional.of(investigation.result);
  }

  /** Call it every few milliseconds. It does not wait for the sites that are known to be away. */
  public void poll(Supplier<Set<String>> away, long nowMs) {
    if (open.isEmpty()) {
      return;
    }
    if (nowMs - roundMs >= ROUND_MS) {
      sendRound(nowMs);
    }
    Set<String> awayNow = away.get();
    open.values().forEach(investigation -> investigation.finishIfDone(awayNow, nowMs));
    open.values().removeIf(investigation -> investigation.result.isDone());
  }

  private void sendRound(long nowMs) {
    Map<String, EventQuestions.Builder> round = new LinkedHashMap<>();
    for (Investigation investigation : open.values()) {
      for (Investigation.Due due : investigation.takeDue(it -> paths().mayAsk(it, nowMs), nowMs)) {
        round
            .computeIfAbsent(due.site(), unused -> EventQuestions.newBuilder().setAsker(self))
            .addQuestions(due.question());
      }
    }
    round.forEach(
        (site, questions) -> {
          for (SitePaths.Path path : paths().takeWaysTo(site, nowMs)) {
            MessageBody body =
                MessageBody.newBuilder()
                    .setEventQuestions(questions.setMember(path.member()))
                    .build();
            network.send(
                path.via().equals(self) ? path.member() : path.via(), new Message.Envelope(body));
          }
        });
    roundMs = round.isEmpty() ? roundMs : nowMs;
  }

  /** Takes a message that it {@link #handles}. */
  public void receive(String from, Message.Envelope message, long nowMs) {
    if (message.body().hasEventQuestions()) {
      EventQuestions questions = message.body().getEventQuestions();
      paths().passOnQuestion(from, questions.getAsker(), questions.getMember(), message, network);
      return;
    }
    EventAnswers answers = message.body().getEventAnswers();
    String member = answers.getMember();
    String site = paths().takeAnswer(from, answers.getAsker(), member, message, network);
    if (site != null) {
      paths().onAnswer(site, new SitePaths.Path(from.equals(member) ? self : from, member), nowMs);
      take(site, answers, nowMs);
    }
  }

  private void take(String site, EventAnswers answers, long nowMs) {
    for (EventAnswer answer : answers.getAnswersList()) {
      Investigation investigation = open.get(answer.getId());
      try {
        if (investigation != null) {
          investigation.receive(site, answer, nowMs);
        }
      } catch (WireException malformed) {
        // The site is asked again, and left out in the end.
      }
    }
  }

  private SitePaths paths() {
    paths = paths.under(topology.get());
    return paths;
  }
}
