package dev.insitu.lab.promises.durability;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListPage;
import dev.insitu.protocol.proto.ListPageQuestion;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.MessageBody;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListExpiriesTest {
  private static final int GUESTS = 1_000;

  private final Stage stage = new Stage(Stage.RULES + "CREATE LIST guests;");

  @Test
  void sitesThatGotEntriesWithoutTheirExpiriesAreSentThem() {
    stage.pass(10_000);
    stage.world.fabric.lose(this::isReplacedByOneWithoutExpiries);
    long nowMs = stage.active().nowMs();
    List<Command> edits =
        IntStream.range(0, GUESTS)
            .mapToObj(guest -> ListEntry.newBuilder().setText("g" + guest).setPresent(true))
            .map(
                entry ->
                    ListCommands.edit("guests", entry.setExpiresMs(nowMs + 900_000).build(), nowMs))
            .toList();
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(edits));
    stage.pass(10_000);

    ListPageQuestion question = ListPageQuestion.newBuilder().setList("guests").build();
    assertThat(stage.world.sites.values().stream().flatMap(List::stream))
        .map(member -> member.site().lists().answer(question))
        .allMatch(ListPage::getAllExpiries)
        .allMatch(page -> page.getExpiriesCount() == GUESTS);
  }

  /** The first upload is a first filling, and an edit is made while the second is on its way. */
  @Test
  void noSiteUsesTheEntriesOfAnUploadWithoutItsExpiries() {
    stage.pass(10_000);
    for (long upload = 2; upload <= 4; upload += 2) {
      long expiresMs = stage.active().nowMs() + 900_000;
      List<ListEntry> guests =
          IntStream.range(1_000, 1_000 + 3 * GUESTS)
              .mapToObj(guest -> Change.of("g" + guest, true).toEdit())
              .map(guest -> guest.setExpiresMs(expiresMs).build())
              .toList();
      ListRun run =
          ListRun.newBuilder()
              .setId(upload)
              .setPieces(1)
              .setChanges(guests.size())
              .setAnnotated(true)
              .build();
      ByteString piece = ChangeWriter.piece(guests.stream().map(Change::of).iterator(), 1 << 20);
      ListEntry lasting = Change.of("g1000", true).toEdit().build();
      List<Command> commands =
          new ArrayList<>(
              List.of(
                  ListCommands.begin("guests", upload),
                  ListCommands.stage("guests", upload, 0, piece),
                  ListCommands.annotate("guests", upload, guests),
                  ListCommands.commit("guests", run, null, stage.active().nowMs())));
      if (upload == 4) {
        commands.add(1, ListCommands.edit("guests", lasting, stage.active().nowMs()));
      }
      stage.world.alertLog.append(stage.active(), CommandCodec.encode(commands));

      ListPageQuestion question = ListPageQuestion.newBuilder().setList("guests").build();
      long version = upload - 1;
      int expiring = upload == 4 ? guests.size() - 1 : guests.size();
      List<ListPage> pages = List.of();
      for (int turn = 0; turn < 200; turn++) {
        stage.pass(20);
        pages =
            stage.world.sites.values().stream()
                .flatMap(List::stream)
                .map(member -> member.site().lists().answer(question))
                .toList();
        assertThat(pages)
            .filteredOn(page -> page.getVersion().getNumber() == version)
            .allMatch(page -> page.getAllExpiries() && page.getExpiriesCount() == expiring)
            .allMatch(page -> page.getExpiriesOrThrow("g3999") == expiresMs);
      }
      assertThat(pages).allMatch(page -> page.getVersion().getNumber() == version);
    }
  }

  /** Their removals take several updates, none of which is a whole version. */
  @Test
  void entriesThatExpiredDuringACutDoNotReturnWhenItEnds() {
    stage.pass(10_000);
    long nowMs = stage.active().nowMs();
    List<Command> edits =
        IntStream.range(0, GUESTS)
            .mapToObj(
                guest -> ListEntry.newBuilder().setText(guest + "g".repeat(100)).setPresent(true))
            .map(
                entry ->
                    ListCommands.edit("guests", entry.setExpiresMs(nowMs + 20_000).build(), nowMs))
            .toList();
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(edits));
    stage.pass(10_000);
    stage.cut("s1");
    stage.pass(20_000);
    stage.heal("s1");

    for (int ms = 0; ms < 10_000; ms += 20) {
      assertThat(stage.world.sites.get("s1").get(0).site().lists().entries("guests", "", 1))
          .isEmpty();
      stage.pass(20);
    }
  }

  /** As the gateways of 0.4.0 sent edits. */
  private boolean isReplacedByOneWithoutExpiries(String to, Message message) {
    if (!(message instanceof Message.Envelope envelope)
        || envelope.body().getListUpdate().getEdits().getExpiriesCount() == 0) {
      return false;
    }
    MessageBody.Builder bare = envelope.body().toBuilder();
    bare.getListUpdateBuilder().getEditsBuilder().clearExpiries().clearAllExpiries();
    stage.active().send(to, new Message.Envelope(bare.build()));
    return true;
  }
}
