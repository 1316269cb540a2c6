package dev.insitu.analysis.investigation;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.proto.MessageBody;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries one kind of people's questions to the sites and their answers back, and passes on those
 * of the other coordinators. All calls must come from one thread.
 */
public final class SiteMessenger {
  /** The two ends of a question or of its answer. */
  private record Ends(boolean isAnswer, String asker, String member) {
    static Ends of(MessageBody body) {
      return switch (body.getKindCase()) {
        case EVENT_QUESTIONS ->
            new Ends(
                false, body.getEventQuestions().getAsker(), body.getEventQuestions().getMember());
        case EVENT_ANSWERS ->
            new Ends(true, body.getEventAnswers().getAsker(), body.getEventAnswers().getMember());
        case BACKTEST_QUESTION ->
            new Ends(
                false,
                body.getBacktestQuestion().getAsker(),
                body.getBacktestQuestion().getMember());
        default ->
            new Ends(
                true, body.getBacktestAnswer().getAsker(), body.getBacktestAnswer().getMember());
      };
    }
  }

  private final String self;
  private final Supplier<Topology> topology;
  private final Network network;
  private final QuestionPace pace;
  private SitePaths paths;

  public SiteMessenger(
      String self, Supplier<Topology> topology, Network network, QuestionPace pace) {
    this.self = self;
    this.topology = topology;
    this.network = network;
    this.pace = pace;
    paths = new SitePaths(self, topology.get());
  }

  public SitePaths paths() {
    paths = paths.under(topology.get());
    return paths;
  }

  public boolean isCongested(SitePaths.Path path) {
    return network.isCongested(firstHop(path));
  }

  public void send(String site, SitePaths.Path path, MessageBody.Builder question, long nowMs) {
    pace.onAsked(site, nowMs);
    network.send(firstHop(path), new Message.Envelope(question.build()));
  }

  /** Gives the site of an answer that is for this coordinator, and sends anything else on. */
  public @Nullable String receive(String from, Message.Envelope message, long nowMs) {
    Ends ends = Ends.of(message.body());
    String site = paths().siteOf(ends.member);
    if (site == null || !paths.isCoordinator(ends.asker)) {
      return null;
    } else if (!ends.isAnswer) {
      if (from.equals(ends.asker)) {
        network.send(ends.member, message);
      }
    } else if (!ends.asker.equals(self)) {
      if (from.equals(ends.member) && !network.isCongested(ends.asker)) {
        network.send(ends.asker, message);
      }
    } else if (from.equals(ends.member) || paths.isCoordinator(from)) {
      pace.onAnswered(site, nowMs);
      return site;
    }
    return null;
  }

  private String firstHop(SitePaths.Path path) {
    return path.via().equals(self) ? path.member() : path.via();
  }
}
