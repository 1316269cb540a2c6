package dev.insitu.node.chassis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.Message;
import dev.insitu.protocol.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PacemakerTest implements Network {
  private static final Message REPORT =
      new Message.Reports(Message.Reports.Kind.STREAM, 1, 2, 0, 3, 0, 1, false, List.of());

  private final List<Message> sent = new ArrayList<>();
  private final Pacemaker pacemaker = new Pacemaker("s0a", this);

  @Test
  void aBusyLeaderSaysSoByThePathOfItsReports() {
    pacemaker.send("c1", new Message.Relay("s0a", "c0", REPORT));

    assertThat(covered(Pacemaker.COVERS_PER_BUSY_SIGN - 1)).isEmpty();
    assertThat(covered(1)).containsExactly(new Message.Relay("s0a", "c0", new Message.Busy()));
  }

  @Test
  void nobodyVouchesForTheReportsOfAnother() {
    pacemaker.send("c0", new Message.Relay("s1a", "c0", REPORT));

    assertThat(covered(10)).isEmpty();
  }

  @Test
  void aFormerLeaderIsSilent() {
    pacemaker.send("c0", REPORT);
    pacemaker.forget();

    assertThat(covered(10)).isEmpty();
  }

  private List<Message> covered(int times) {
    sent.clear();
    IntStream.range(0, times).forEach(time -> pacemaker.cover());
    return sent;
  }

  @Override
  public void send(String node, Message message) {
    sent.add(message);
  }

  @Override
  public boolean isCongested(String node) {
    return false;
  }
}
