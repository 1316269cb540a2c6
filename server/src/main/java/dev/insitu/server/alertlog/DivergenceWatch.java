package dev.insitu.server.alertlog;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.proto.DigestQuestion;
import dev.insitu.protocol.proto.MessageBody;
import dev.insitu.server.runtime.CoreThread;
import dev.insitu.server.runtime.NodeRuntime;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Finds out whether this coordinator's records differ from most voters'. It runs a {@link
 * RecordComparison} for the alerts and one for the shadows, on a thread of its own.
 */
final class DivergenceWatch {
  private final NodeRuntime runtime;
  private final AlertLogStateMachine state;
  private final Consumer<IOException> onDivergence;
  private final CoreThread thread;
  private volatile boolean isStarted;
  private RecordComparison ofAlerts;
  private RecordComparison ofShadows;

  DivergenceWatch(
      NodeRuntime runtime, AlertLogStateMachine state, Consumer<IOException> onDivergence) {
    this.runtime = runtime;
    this.state = state;
    this.onDivergence = onDivergence;
    thread = runtime.newThread("alert-compare");
    ofAlerts = begin(runtime, state, false);
    ofShadows = begin(runtime, state, true);
  }

  private static RecordComparison begin(
      NodeRuntime runtime, AlertLogStateMachine state, boolean ofShadows) {
    return new RecordComparison(
        runtime.config().name(),
        runtime.config().topology().voters(),
        state.records().of(ofShadows),
        ofShadows,
        state::appliedIndex,
        runtime.links());
  }

  /** Call it on the core thread, once the node has its log. Only the first call counts. */
  void start() {
    if (!isStarted) {
      isStarted = true;
      thread.repeat(RecordComparison.STEP_MS, this::step);
    }
  }

  private void step() {
    if (runtime.log().isCaughtUp() && state.catalog().level().allows(FeatureLevel.V16)) {
      long nowMs = runtime.monotonicMs();
      ofAlerts
          .step(nowMs)
          .or(() -> ofShadows.step(nowMs))
          .map(how -> new IOException("this node rebuilds its alert store, since " + how))
          .ifPresent(onDivergence);
    }
  }

  /** Takes a question or an answer of another coordinator, on any thread. */
  void receive(String from, MessageBody body) {
    thread.execute(
        () -> {
          if (body.hasDigestAnswer()) {
            comparisonOf(body.getDigestAnswer().getQuestion())
                .receive(from, body.getDigestAnswer());
          } else if (isStarted && runtime.log().isCaughtUp()) {
            comparisonOf(body.getDigestQuestion()).answer(from, body.getDigestQuestion());
          }
        });
  }

  private RecordComparison comparisonOf(DigestQuestion question) {
    return question.getShadow() ? ofShadows : ofAlerts;
  }

  /** All is compared anew. */
  void onSnapshotLoaded() {
    thread.execute(
        () -> {
          ofAlerts = begin(runtime, state, false);
          ofShadows = begin(runtime, state, true);
        });
  }

  void close() {
    thread.close();
  }
}
