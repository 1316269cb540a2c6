package dev.insitu.server.site;

import dev.insitu.connectors.KafkaSource;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.CatalogAnswer;
import dev.insitu.protocol.proto.CatalogQuestion;
import dev.insitu.protocol.proto.MessageBody;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.function.Supplier;

/** Asks all coordinators for the version of their catalog, and keeps the freshest answer. */
final class CatalogQuestions implements KafkaSource.CatalogCheck {
  private static final long REPEAT_MS = 1_000;

  private final NodeRuntime runtime;
  private final Supplier<FeatureLevel> level;
  private long askedMs = Long.MIN_VALUE;
  private CatalogAnswer latest = CatalogAnswer.newBuilder().setAskedMs(Long.MIN_VALUE).build();

  CatalogQuestions(NodeRuntime runtime, Supplier<FeatureLevel> level) {
    this.runtime = runtime;
    this.level = level;
  }

  @Override
  public synchronized boolean confirms(long catalogVersion, long monotonicMs) {
    // Below that level the coordinators may run a build that does not answer.
    if (!level.get().allows(FeatureLevel.V12)
        || (latest.getAskedMs() >= monotonicMs && latest.getVersion() <= catalogVersion)) {
      return true;
    }
    long nowMs = runtime.monotonicMs();
    if (askedMs < Math.max(monotonicMs, nowMs - REPEAT_MS)) {
      askedMs = nowMs;
      CatalogQuestion question = CatalogQuestion.newBuilder().setAskedMs(nowMs).build();
      Message message =
          new Message.Envelope(MessageBody.newBuilder().setCatalogQuestion(question).build());
      runtime.topology().coordinators().forEach(node -> runtime.links().send(node, message));
    }
    return false;
  }

  synchronized void receive(String from, CatalogAnswer answer) {
    if (runtime.topology().coordinators().contains(from)
        && answer.getAskedMs() > latest.getAskedMs()
        && answer.getAskedMs() <= askedMs) {
      latest = answer;
    }
  }
}
