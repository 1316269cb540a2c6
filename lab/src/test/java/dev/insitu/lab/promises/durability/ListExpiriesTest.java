package dev.insitu.lab.promises.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListPage;
import dev.insitu.protocol.proto.ListPageQuestion;
import dev.insitu.protocol.proto.MessageBody;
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
