package dev.insitu.benchmarks.statements;

import dev.insitu.lab.simulator.Replay;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What 400 sites say, in time order. */
final class Workloads {
  static final int SITES = 400;

  /** So many phones are simulated. A larger population is made of renumbered copies of them. */
  private static final int SIMULATED_PHONES = 20_000;

  /** No generated number reaches this. */
  private static final long COPY_STRIDE = 1_000_000_000_000L;

  private static final int CLAIMS_PER_BEAT = 25_000;
  private static final double ROAMING_SHARE = 0.25;
  private static final int MOST_CLAIMS = 4;

  private Workloads() {}

  /**
   * A cold start: each phone's first claim, and for some a few more from other sites. The sites'
   * sizes are uneven, and the first phones roam far more than the others. None claims so much that
   * it would be pulled, as nobody would answer.
   */
  static List<Report> firstClaims(int phones, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Report> reports = new ArrayList<>();
    byte[] claims = new byte[phones + CLAIMS_PER_BEAT];
    long atMs = 0;
    for (int phone = 0; phone < phones; atMs += Topology.DEFAULT_BEAT_MS) {
      List<List<Statement>> bySeat =
          Stream.<List<Statement>>generate(ArrayList::new).limit(SITES).toList();
      for (int i = 0; i < CLAIMS_PER_BEAT; i++) {
        int roamer = (int) (phone * Math.pow(random.nextDouble(), 3));
        boolean roams = random.nextDouble() < ROAMING_SHARE && claims[roamer] < MOST_CLAIMS;
        int caller = roams ? roamer : phone++;
        claims[caller]++;
        String key = "+" + (386_000_000_000L + caller * 7_919L % 1_000_000_007);
        bySeat
            .get((int) (SITES * Math.pow(random.nextDouble(), 2)))
            .add(
                new Statement.Claim(
                    0, key, Statement.ALL_RULES, Time.floor(atMs), Lane.STANDARD_CLAIM));
      }
      for (int seat = 0; seat < SITES; seat++) {
        bySeat.get(seat).sort(Comparator.comparing(claim -> ((Statement.OfKey) claim).key()));
        reports.add(new Report(atMs, seat, false, bySeat.get(seat)));
      }
    }
    return reports;
  }

  /**
   * What real sites tell a real coordinator in a {@code mixed} storm, on the simulator. It is kept
   * in a file, so that two builds can be given the same.
   */
  static List<Report> storm(Script script, int minutes, long seed, Path file) throws IOException {
    if (!Files.exists(file)) {
      ByteWriter out = new ByteWriter();
      out.writeList(simulateStorm(script, minutes, seed), report -> write(out, report));
      Files.write(file, out.toByteArray());
    }
    ByteReader in = new ByteReader(Files.readAllBytes(file));
    return in.readList(
        () ->
            new Report(
                in.readSignedLong(),
                in.readVarInt(),
                in.readBoolean(),
                in.readList(() -> Plain.readStatement(in))));
  }

  private static void write(ByteWriter out, Report report) {
    out.writeSignedLong(report.atMs());
    out.writeVarLong(report.seat());
    out.writeBoolean(report.answers());
    out.writeList(report.statements(), statement -> Plain.writeStatement(out, statement));
  }

  private static List<Report> simulateStorm(Script script, int minutes, long seed) {
    Traffic traffic =
        new Traffic(
            TrafficSpec.of(Scenario.MIXED, seed, SITES, SIMULATED_PHONES, minutes * 60_000L)
                .withOnset(0, 1));
    List<Report> reports = new ArrayList<>();
    List<BitSet> seen = Stream.generate(BitSet::new).limit(SITES).toList();
    Replay.Settings settings =
        new Replay.Settings(Plan.ADAPTIVE, 1, Topology.DEFAULT_BEAT_MS, seed, 1);
    new Replay(script, Traffic.CALLS, traffic.sites(), settings, record -> {})
        .tap(
            (atMs, from, to, message) -> {
              if (message instanceof Message.Reports sent && !sent.statements().isEmpty()) {
                int seat = traffic.sites().indexOf(from.substring(0, from.indexOf('/')));
                if (!seen.get(seat).get((int) sent.next())) {
                  seen.get(seat).set((int) sent.next());
                  reports.add(new Report(atMs, seat, sent.answers(), sent.statements()));
                }
              }
            })
        .play(traffic.all());
    reports.sort(Comparator.comparingLong(Report::atMs));
    return reports;
  }

  /** The report that so many phones would make, each behaving as one of the simulated ones. */
  static Report scaled(Report report, int phones) {
    List<Statement> all = new ArrayList<>();
    for (int copy : IntStream.rangeClosed(1, Math.max(1, phones / SIMULATED_PHONES)).toArray()) {
      for (Statement statement : report.statements()) {
        if (statement instanceof Statement.OfKey ofKey) {
          all.add(renumbered(ofKey, copy));
        }
      }
    }
    return new Report(report.atMs(), report.seat(), report.answers(), all);
  }

  private static Statement renumbered(Statement.OfKey statement, int copy) {
    String key = renumbered(statement.key(), copy);
    if (statement instanceof Statement.Push it) {
      List<Value> values =
          it.values().stream()
              .map(
                  one ->
                      one instanceof Value.Text text
                          ? new Value.Text(renumbered(text.text(), copy))
                          : one)
              .toList();
      return new Statement.Push(
              it.lane(),
              key,
              it.timeMs(),
              it.savedBeat(),
              it.seq(),
              values,
              it.columns(),
              it.replaces())
          .withExhibit(it.isExhibit());
    } else if (statement instanceof Statement.Claim it) {
      return new Statement.Claim(
          it.lane(), key, it.rule(), it.fromMs(), it.level(), it.violationMs());
    } else if (statement instanceof Statement.Limit it) {
      return new Statement.Limit(it.lane(), key, it.rule(), it.fromMs(), it.untilMs(), it.level());
    } else if (statement instanceof Statement.Release it) {
      return new Statement.Release(it.lane(), key, it.fromMs(), it.level(), it.exceptions());
    } else if (statement instanceof Statement.Lift it) {
      return new Statement.Lift(
          it.lane(), key, it.rule(), it.fromMs(), it.untilMs(), it.violationMs());
    } else if (statement instanceof Statement.Resend it) {
      return new Statement.Resend(
          it.lane(), key, it.fromMs(), it.untilMs(), it.cutShort(), it.changedFromMs());
    }
    return new Statement.Restate(statement.lane(), key, ((Statement.Restate) statement).terms());
  }

  private static String renumbered(String number, int copy) {
    return "+" + (Long.parseLong(number) + copy * COPY_STRIDE);
  }
}
