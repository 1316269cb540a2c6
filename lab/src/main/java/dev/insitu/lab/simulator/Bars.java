package dev.insitu.lab.simulator;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.proto.EditList;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Gives most rules of an {@link Ordeal} a THEN, and plays a desk that lifts their bars amid the
 * faults: one entry, several at once, or by putting the list.
 */
final class Bars {
  static final String LIST = "barred";

  private final SplittableRandom random;
  private final long spanMs;

  Bars(SplittableRandom random, long spanMs) {
    this.random = random;
    this.spanMs = spanMs;
  }

  /** Some rules add to a list that rules test, and the others to one that starts unfilled. */
  Script withActions(Script plain) {
    StringBuilder text = new StringBuilder();
    plain.streams().forEach(stream -> text.append(stream.text()));
    plain.tables().forEach(table -> text.append(table.text()));
    Stream.concat(plain.lists().stream(), Stream.of(LIST))
        .forEach(list -> text.append("CREATE LIST ").append(list).append(';'));
    for (Rule rule : plain.rules()) {
      boolean acts = rule.key().parts().size() == 1 && random.nextInt(5) > 0;
      text.append(acts ? rule.text().replaceFirst(";$", then(plain.lists()) + ";") : rule.text());
    }
    return Script.parse(text.toString());
  }

  private String then(List<String> tested) {
    return " THEN ADD KEY TO LIST "
        + (tested.isEmpty() || random.nextInt(3) > 0 ? LIST : tested.get(0))
        + (random.nextInt(4) == 0
            ? ""
            : " FOR %d MILLISECONDS".formatted(random.nextLong(1_000, spanMs)))
        + (random.nextBoolean() ? "" : " AT MOST %d PER HOUR".formatted(1 << random.nextInt(7)));
  }

  void start(World world, Consumer<String> diary) {
    for (int left = random.nextInt(10, 60); left > 0; left--) {
      world.timeline.after(random.nextLong(spanMs), () -> lift(world, diary));
    }
  }

  /** An entry may be added or expire at any moment, and then has 3 s to reach the sites. */
  void awaitSites(World world) {
    for (long waitedMs = 0; waitedMs < 3_000 && !areLevel(world); waitedMs += 10) {
      world.timeline.runUntil(world.timeline.nowMs() + 10);
    }
  }

  private static boolean areLevel(World world) {
    return world.coordinators.stream()
        .map(machine -> machine.coordinator().alertLog())
        .allMatch(
            log ->
                log.appliedIndex() == world.alertLog.length() - 1
                    && log.lists().heads().stream()
                        .allMatch(head -> isEverywhere(head, log, world)));
  }

  private static boolean isEverywhere(ListHead head, AlertLogStateMachine log, World world) {
    return world.sites.keySet().stream()
        .filter(site -> !world.removedSites.contains(site))
        .allMatch(site -> log.lists().heldBy(site, head.getName()).equals(head.getVersion()));
  }

  private void lift(World world, Consumer<String> diary) {
    CoordinatorMachine machine = world.coordinators.get(random.nextInt(world.coordinators.size()));
    if (!machine.isReady()) {
      return;
    }
    ListRows rows = machine.coordinator().alertLog().lists().rows(LIST);
    List<String> kept = new ArrayList<>();
    EditList.Builder edit = EditList.newBuilder().setList(LIST).setAtMs(machine.nowMs());
    for (ListEntry entry : rows.page(rows.head(), "", Integer.MAX_VALUE)) {
      if (random.nextInt(3) == 0) {
        edit.addSeveral(ListEntry.newBuilder().setText(entry.getText()));
      } else {
        kept.add(entry.getText());
      }
    }
    if (edit.getSeveralCount() == 0) {
      return;
    }
    int way = random.nextInt(8);
    if (way > 3) {
      edit.setEntry(edit.getSeveral(0)).clearSeveral();
    }
    diary.accept(way == 0 ? "the desk puts " + kept : "the desk lifts " + edit);
    if (way == 0) {
      long upload = 2 * random.nextLong(2, 1L << 60);
      // Alerts act while it is on its way. Its id is the only draw, and so also gives its delay.
      ListUploads.putSlowly(
          world,
          machine,
          LIST,
          upload,
          ListUploads.sorted(Set.copyOf(kept)),
          true,
          () -> upload % 5_000);
    } else {
      var unused =
          world.alertLog.append(machine, CommandCodec.encode(List.of(ListCommands.edit(edit))));
    }
  }
}
