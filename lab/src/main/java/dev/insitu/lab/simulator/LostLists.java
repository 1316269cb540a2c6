package dev.insitu.lab.simulator;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.LostList;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.list.ListVersions;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.BeginListUpload;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListPage;
import dev.insitu.protocol.proto.ListPageQuestion;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.site.list.SiteLists;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Brings back the changes of lists that a restored alert log has lost, by the commands that its
 * leader logs. Where only one site holds them, it stands for the operator who trusts that site.
 */
final class LostLists {
  private static final long POLL_MS = 2_000;

  private final World world;
  private final Consumer<String> diary;
  private long upload = 1L << 61;
  private int recovered;

  LostLists(World world, Consumer<String> diary) {
    this.world = world;
    this.diary = diary;
  }

  void start() {
    world.timeline.every(POLL_MS, this::poll);
  }

  int recovered() {
    return recovered;
  }

  private void poll() {
    if (world.alertLog.leader() instanceof CoordinatorMachine leader && leader.isReady()) {
      AlertLogStateMachine state = leader.coordinator().alertLog();
      for (ListHead head : state.lists().heads()) {
        LostList.find(state, head.getName())
            .or(() -> heldByOne(state, head))
            .ifPresent(lost -> copyOf(lost).ifPresent(site -> recover(leader, lost, site)));
      }
    }
  }

  private static Optional<LostList> heldByOne(AlertLogStateMachine state, ListHead head) {
    ListRows rows = state.lists().rows(head.getName());
    return state.lists().holdersOfLostChanges(head).stream()
        .findFirst()
        .map(
            site -> {
              ListVersion held = state.lists().heldBy(site, head.getName());
              ListVersion floor = rows.versionAt(head, ListVersions.editedMs(held));
              return new LostList(head, held, List.of(site), floor);
            });
  }

  private Optional<SiteLists> copyOf(LostList lost) {
    return lost.holders().stream()
        .flatMap(site -> Objects.requireNonNull(world.sites.get(site)).stream())
        .filter(SiteMachine::isReady)
        .map(member -> member.site().lists())
        .filter(site -> pageAfter(site, lost, "").getVersion().equals(lost.version()))
        .findFirst();
  }

  private static ListPage pageAfter(SiteLists site, LostList lost, String entry) {
    return site.answer(
        ListPageQuestion.newBuilder().setList(lost.head().getName()).setAfter(entry).build());
  }

  private void recover(CoordinatorMachine leader, LostList lost, SiteLists site) {
    String list = lost.head().getName();
    ListRows rows = leader.coordinator().alertLog().lists().rows(list);
    List<Change> entries = new ArrayList<>();
    List<ListEntry> notes = new ArrayList<>();
    ListPage page = pageAfter(site, lost, "");
    while (!page.getChanges().isEmpty()) {
      for (Change entry : ChangeReader.all(page.getChanges().toByteArray())) {
        entries.add(entry);
        notes.add(lost.asHeld(rows, entry, page));
      }
      page = pageAfter(site, lost, entries.get(entries.size() - 1).text());
    }
    notes.removeIf(entry -> !ListRows.isAnnotated(entry));
    upload += 2;
    List<Command> commands = new ArrayList<>();
    commands.add(
        ListCommands.begin(
            BeginListUpload.newBuilder()
                .setList(list)
                .setUpload(upload)
                .setFloor(lost.floor())
                .setRecoversInPlaceOf(lost.head().getUpload())));
    ListRun run = ListUploads.stage(commands, list, upload, entries.iterator());
    if (!notes.isEmpty()) {
      commands.add(ListCommands.annotate(list, upload, notes));
    }
    commands.add(
        ListCommands.commit(
            lost.commit(run.toBuilder().setAnnotated(!notes.isEmpty()), leader.nowMs())
                .setAskedMs(leader.nowMs())));
    diary.accept("the list " + list + " comes back from " + lost.holders());
    recovered++;
    var unused = world.alertLog.append(leader, CommandCodec.encode(commands));
  }
}
