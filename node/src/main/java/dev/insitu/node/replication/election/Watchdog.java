package dev.insitu.node.replication.election;

import dev.insitu.node.replication.LocalServer;
import dev.insitu.node.replication.LogSettings;
import dev.insitu.node.replication.ReplicaFeed;
import dev.insitu.node.replication.Uptime;
import dev.insitu.node.replication.peers.Peers;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks after leadership: replaces a silent leader, and deposes this member if it cannot serve. */
public final class Watchdog {
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
  private static final long URGENT_SURVEY_EVERY_MS = 50;
  private static final long PATIENT_SURVEY_EVERY_MS = 250;
  private static final long URGENT_FOR_MS = 2000;
  private static final long ANSWER_LIFE_MS = 1000;
  private static final long FOLLOWER_LOST_AFTER_MS = 1500;
  private static final long CANDIDACY_STUCK_AFTER_MS = 15_000;
  private static final long REPLICA_STALLED_AFTER_MS = 2000;

  /** Nothing commits until the leader has written it, so its disk gets less time if others work. */
  private static final long OUTRUN_AFTER_MS = 400;

  private final LogSettings settings;
  private final LocalServer server;
  private final Peers peers;
  private final VoteGate gate;
  private final ReplicaFeed feed;
  private final Stall disk;
  private final Stall outrun = new Stall(OUTRUN_AFTER_MS);
  private final Stall replica = new Stall(REPLICA_STALLED_AFTER_MS);
  private final Survey survey;
  private final Uptime clock = new Uptime();

  private volatile long heardAtMs;
  private volatile String lastLeader = "";
  private volatile boolean stalled;
  private volatile boolean outrunAsLeader;
  private long nextSurveyAtMs;

  public Watchdog(
      LogSettings settings, LocalServer server, Peers peers, VoteGate gate, ReplicaFeed feed) {
    this.settings = settings;
    this.server = server;
    this.peers = peers;
    this.gate = gate;
    this.feed = feed;
    this.disk = new Stall(settings.profile().diskPatienceMs);
    this.survey = new Survey(settings.others());
  }

  /** A leader has spoken, or a candidate has been given this member's vote. */
  public void heard(String leader) {
    lastLeader = leader;
    heardAtMs = clock.nowMs();
  }

  public Standing standing() {
    long term = Math.max(server.term(), gate.termFloor());
    return new Standing(
        term,
        server.lastEntry(),
        server.isFollower() ? clock.nowMs() - heardAtMs : 0,
        gate.isOpen(),
        gate.admitsSomeCandidate(),
        !stalled && !outrunAsLeader && gate.admitsCandidate(term + 1, server.lastEntry()));
  }

  public boolean isStalled() {
    return stalled;
  }

  public void tick() throws IOException {
    long nowMs = clock.nowMs();
    watchProgress(nowMs);
    if (server.isLeader()) {
      heard(settings.self());
      watchFollowers();
    } else if (!server.isFollower()) {
      // Ratis stays a candidate for ever if it fails to write down its own vote.
      if (server.roleAgeMs() > CANDIDACY_STUCK_AFTER_MS) {
        throw new IOException("cannot record an election");
      }
    } else if (!gate.knowsTermFloor() || nowMs - heardAtMs >= settings.profile().suspectAfterMs) {
      consultOthers(nowMs);
    }
  }

  private void consultOthers(long nowMs) throws IOException {
    if (nowMs >= nextSurveyAtMs) {
      boolean urgent = nowMs - heardAtMs < URGENT_FOR_MS;
      nextSurveyAtMs = nowMs + (urgent ? URGENT_SURVEY_EVERY_MS : PATIENT_SURVEY_EVERY_MS);
      survey.ask(peers, !gate.isOpen(), nowMs);
    }
    long sinceMs = Math.max(heardAtMs, nowMs - ANSWER_LIFE_MS);
    Map<String, Standing> answers = survey.answersSince(sinceMs);
    if (!gate.isOpen()) {
      gate.learn(answers.values(), sinceMs);
    }
  }

  /** Ratis makes this check only while it is idle, so a busy leader would never notice a cut. */
  private void watchFollowers() throws IOException {
    if (server.roleAgeMs() < FOLLOWER_LOST_AFTER_MS) {
      return;
    }
    List<ServerRpcProto> lost =
        server.followers().stream()
            .filter(follower -> follower.getLastRpcElapsedTimeMs() > FOLLOWER_LOST_AFTER_MS)
            .toList();
    for (ServerRpcProto follower : lost) {
      if (follower.getLastRpcElapsedTimeMs() > Peers.REDIAL_AFTER_MS) {
        peers.redial(follower.getId().getId().toStringUtf8());
      }
    }
    if (stalled
        || outrunAsLeader
        || settings.members().size() - lost.size() < settings.majority()) {
      server.stepDown();
    }
  }

  private void watchProgress(long nowMs) {
    OptionalLong writing =
        server.hasUnflushedEntries()
            ? OptionalLong.of(server.flushedIndex())
            : OptionalLong.empty();
    outrunAsLeader =
        outrun.watch(writing, nowMs)
            && (outrunAsLeader || server.followersAhead() >= settings.majority());
    boolean diskStalled = disk.watch(writing, nowMs);
    boolean replicaStalled = replica.watch(feed.busyAfter(), nowMs);
    if ((diskStalled || replicaStalled) && !stalled) {
      LOG.warn(
          "{}: the {} has stalled, and this member is out of service meanwhile",
          settings.self(),
          diskStalled ? "disk" : "core");
    }
    stalled = diskStalled || replicaStalled;
  }
}
