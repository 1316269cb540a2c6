package dev.insitu.server.list;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.casework.Casework;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.RequestStamp;
import dev.insitu.protocol.proto.SiteAnswered;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** What an upload replaces. It has only a date, and arrives after all edits. */
class ListUploadTest {
  private static final long ASKED_MS = 10_000;
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))),
          List.of(new Topology.Group("l0", List.of("c0"))),
          500);

  private final AlertLogStateMachine log = Casework.openLog(TOPOLOGY, new InMemoryStore());

  private long askedMs = ASKED_MS;

  ListUploadTest() {
    List<Schema> streams = Script.parse("CREATE STREAM calls (caller TEXT);").streams();
    apply(new Command.Found("c0", 1, Plan.ADAPTIVE, streams, List.of(), 1, FeatureLevel.NEWEST));
    add("earlier", ASKED_MS - 100);
  }

  @Test
  void anEditThatCameASecondAfterItWasAskedForStays() {
    add("later", ASKED_MS + 1_000);

    assertThat(lastReplacedMs()).isEqualTo(ASKED_MS - 100);
  }

  @Test
  void soDoesOneThatCameAMomentAfter() {
    add("later", ASKED_MS + 100);
    long replacedMs = lastReplacedMs();

    assertThat(replacedMs).isEqualTo(ASKED_MS - 100);
  }

  @Test
  void aListThatLooksUnfilledCanBeEmptiedOnlyOnceASiteHasAnswered() {
    apply(new Command.Restored(log.appliedIndex(), 20_000));
    assertThat(ListUpload.mayBeFilledAtSites(log, "hot")).isFalse();
    assertThat(ListUpload.mayBeFilledAtSites(log, "other")).isTrue();

    SiteAnswered answer = SiteAnswered.newBuilder().setSinceMs(20_000).build();
    apply(new Command.Envelope(CommandBody.newBuilder().setSiteAnswered(answer).build()));
    assertThat(ListUpload.mayBeFilledAtSites(log, "other")).isFalse();
  }

  @Test
  void oneThatAFastClockHadDatedAheadIsReplaced() {
    add("ahead", ASKED_MS + 200);
    askedMs = log.lists().askingMs(ASKED_MS);
    add("later", ASKED_MS + 1);

    assertThat(lastReplacedMs()).isEqualTo(ASKED_MS + 200);
  }

  private long lastReplacedMs() {
    ListRows rows = log.lists().rows("hot");
    RequestStamp stamp =
        RequestStamp.newBuilder().setEarliestMs(ASKED_MS).setLatestMs(ASKED_MS).build();
    return ListUpload.versionWhenAsked(
            log.lists(), rows.head(), stamp, OptionalLong.of(askedMs), () -> ASKED_MS + 5_000)
        .getChangedMs();
  }

  private void add(String text, long atMs) {
    apply(
        ListCommands.edit(
            "hot", ListEntry.newBuilder().setText(text).setPresent(true).build(), atMs));
  }

  private void apply(Command command) {
    assertThat(log.apply(log.appliedIndex() + 1, CommandCodec.encode(List.of(command)))).isEmpty();
  }
}
