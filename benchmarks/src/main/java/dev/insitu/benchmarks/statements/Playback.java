package dev.insitu.benchmarks.statements;

import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Gives an owner the sites' reports as they cross the links, as fast as it takes them. */
final class Playback {
  private static final int BEAT_MS = Topology.DEFAULT_BEAT_MS;

  /** The reports of a beat arrive within this time, and so do the answers to their pulls. */
  private static final int ROUND_MS = BEAT_MS / 2;

  private static final int TICK_MS = 1_000;
  private static final int LOST_SEAT = 20;

  /** One report on its link, with how many statements of the measured kind it has. */
  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  record Frame(long atMs, int seat, byte[] bytes, long counted) {}

  final Owner owner;

  private final List<Frame> frames;
  private final List<LinkDecoder> links =
      Stream.generate(() -> new LinkDecoder(BEAT_MS)).limit(Workloads.SITES).toList();

  private int next;
  private long nowMs;
  private boolean hasLostSite;

  Playback(Owner owner, List<Frame> frames) {
    this.owner = owner;
    this.frames = frames;
  }

  static List<Frame> encode(Stream<Report> reports, Predicate<Statement> isCounted) {
    List<LinkEncoder> links =
        Stream.generate(() -> new LinkEncoder(BEAT_MS)).limit(Workloads.SITES).toList();
    return reports
        .map(
            report ->
                new Frame(
                    report.atMs(),
                    report.seat(),
                    links.get(report.seat()).encode(messageOf(report)),
                    report.statements().stream().filter(isCounted).count()))
        .toList();
  }

  private static Message messageOf(Report report) {
    long beat = Math.floorDiv(report.atMs(), BEAT_MS);
    return new Message.Reports(
        Shards.ALL, false, 0, 1, beat, 0, 1, report.answers(), report.statements());
  }

  void loseSite() {
    hasLostSite = true;
    owner.lose(LOST_SEAT, nowMs);
  }

  /** Returns how many statements of the measured kind it has played. */
  long playUntil(long untilMs) {
    long counted = 0;
    while (nowMs < untilMs && next < frames.size()) {
      nowMs += ROUND_MS;
      for (; next < frames.size() && frames.get(next).atMs() < nowMs; next++) {
        Frame frame = frames.get(next);
        if (frame.seat() != LOST_SEAT || !hasLostSite) {
          Message.Reports reports = (Message.Reports) links.get(frame.seat()).decode(frame.bytes());
          owner.take(frame.seat(), reports.answers(), reports.statements());
          counted += frame.counted();
        }
      }
      owner.work(nowMs, nowMs % TICK_MS == 0);
    }
    return counted;
  }
}
