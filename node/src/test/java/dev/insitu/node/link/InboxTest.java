package dev.insitu.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.Message;
import dev.insitu.protocol.Statement;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A gateway's connection from a site, which restates faster than a neighbour's link carries it. */
class InboxTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Message> received = new ArrayList<>();

  /** How many more messages the link to the neighbour takes before it lags. */
  private int room;

  private final Inbox inbox =
      new Inbox(
          () -> TestLinks.TOPOLOGY,
          Runnable::run,
          (from, message) -> {
            received.add(message);
            room--;
          },
          (from, message) -> false,
          () -> room <= 0,
          channel);

  @Test
  void restatementsWaitInOrderUntilThereIsRoomAndTheSiteIsNotReadMeanwhile() {
    List<Message> sent = new ArrayList<>();
    for (int part = 0; part < 10; part++) {
      Statement claim = new Statement.Claim(0, "+" + part, Statement.ALL_RULES, 0, 1);
      sent.add(
          new Message.Restatements(
              part, 1, Message.Recover.Part.NONE, Collections.nCopies(1_000, claim)));
    }
    sent.add(new Message.Ping(0));

    room = 2;
    sent.forEach(message -> inbox.deliver("s0a", message));
    passASecond();
    assertThat(received).isEqualTo(sent.subList(0, 2));
    assertThat(channel.config().isAutoRead()).isFalse();

    room = sent.size();
    passASecond();
    assertThat(received).isEqualTo(sent);
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void otherMessagesDoNotWaitForTheNeighbour() {
    inbox.deliver("s0a", new Message.Ping(0));

    assertThat(received).hasSize(1);
  }

  private void passASecond() {
    for (int tick = 0; tick < 100; tick++) {
      channel.advanceTimeBy(10, TimeUnit.MILLISECONDS);
      channel.runPendingTasks();
    }
  }
}
