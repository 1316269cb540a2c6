package dev.insitu.lab.simulator;

import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Schema;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The latenesses of an {@link Ordeal}'s streams, and the operator's changes of them. */
final class LateStreams {
  private static final Pattern DECLARATION = Pattern.compile("CREATE STREAM [^;]*");

  final long mostMs;

  /** Long enough for the logs to be trimmed, and for the latest windows to expire. */
  final long spanMs;

  private final SplittableRandom random;
  private final boolean changes;
  private boolean hasLateStream;

  /** With {@code longCuts}, it leaves time for a cut that outlasts all that a site keeps. */
  LateStreams(SplittableRandom random, boolean changes, boolean longCuts) {
    this.random = random;
    this.changes = changes;
    this.mostMs = 60_000L * random.nextInt(85, longCuts ? 300 : 150);
    this.spanMs = mostMs + random.nextLong(600_000, 5_000_000) + (longCuts ? 5_000_000 : 0);
  }

  String declareIn(String script) {
    return DECLARATION
        .matcher(script)
        .replaceAll(
            found -> {
              long lateMs = changes || hasLateStream ? draw() : mostMs;
              hasLateStream = true;
              return Matcher.quoteReplacement(
                  found.group() + " LATE UP TO " + Lateness.text(lateMs));
            });
  }

  /**
   * Cuts one or two sites off for hours, and changes a lateness just after each cut has begun, and
   * a few times more. Call it before the nemesis starts.
   */
  void planChangesDuringCuts(World world, Nemesis nemesis, Consumer<String> diary) {
    Standstills standstills = new Standstills(random.split(), spanMs);
    standstills.start(world, nemesis);
    nemesis.avoid(standstills);
    LongConsumer changeAt =
        atMs -> world.timeline.at(standstills.atWork(atMs), () -> change(world, diary));
    List<String> sites = List.copyOf(world.sites.keySet());
    for (int cuts = random.nextInt(1, 3); cuts > 0; cuts--) {
      String site = sites.get(random.nextInt(sites.size()));
      long lastsMs = random.nextLong(Lateness.USUAL_MS / 2, spanMs * 3 / 4);
      nemesis.plan(
          site,
          random.nextLong(spanMs - lastsMs),
          lastsMs,
          plannedMs -> {
            long nowMs = world.timeline.nowMs();
            if (nowMs < spanMs) {
              nemesis.cutOff(site, Math.min(plannedMs, spanMs - nowMs));
              changeAt.accept(nowMs + random.nextLong(20_000));
            }
          });
    }
    random.longs(random.nextInt(4), 0, spanMs).forEach(changeAt);
  }

  private void change(World world, Consumer<String> diary) {
    for (CoordinatorMachine machine : world.coordinators) {
      if (machine.isReady()) {
        Command put =
            drawChange(machine.coordinator().alertLog().catalog().streams(), machine.nowMs());
        diary.accept("the operator sends " + put);
        world.alertLog.append(machine, CommandCodec.encode(List.of(put)));
        return;
      }
    }
  }

  private Command drawChange(List<Schema> streams, long nowMs) {
    Schema stream = streams.get(random.nextInt(streams.size()));
    return new Command.PutStream(stream.declared().withLateness(Lateness.of(draw())), nowMs);
  }

  private long draw() {
    return switch (random.nextInt(3)) {
      case 0 -> Lateness.USUAL_MS;
      case 1 -> mostMs;
      default -> random.nextLong(Lateness.USUAL_MS, mostMs);
    };
  }

  /**
   * A change of a stream's columns keeps its lateness. Some commands give way to a change of that.
   */
  Command amend(Command command, List<Schema> streams, long nowMs) {
    if (changes && !streams.isEmpty() && random.nextInt(4) == 0) {
      return drawChange(streams, nowMs);
    } else if (command instanceof Command.PutStream put) {
      long lateMs = Schema.named(put.stream().name(), streams).map(Schema::lateMs).orElse(mostMs);
      return new Command.PutStream(put.stream().withLateness(Lateness.of(lateMs)), nowMs);
    }
    return command;
  }
}
