package dev.insitu.replication.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.protocol.codec.Abridging;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.rules.Event;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryTailTest {
  private static final byte[] PLAIN = CommandCodec.encode(List.of(new Command.Fence(1)));

  @Test
  void aMirrorOfASparedVoterCanGoOnWithAnother() {
    EntryTail whole = tailOf(entry(1), PLAIN);
    byte[] abridged = Abridging.abridge(entry(1));

    assertThat(abridged).isNotEqualTo(entry(1));
    assertThat(whole.has(0, tailOf(abridged).lastChecksum())).isTrue();
    assertThat(whole.has(1, tailOf(abridged, PLAIN).lastChecksum())).isTrue();
    assertThat(whole.has(0, tailOf(Abridging.abridge(entry(2))).lastChecksum())).isFalse();
  }

  private static EntryTail tailOf(byte[]... entries) {
    EntryTail tail = new EntryTail(new InMemoryStore(), 1 << 20);
    tail.load(EntryTail.START);
    for (int index = 0; index < entries.length; index++) {
      tail.append(index, entries[index]);
    }
    return tail;
  }

  private static byte[] entry(long seq) {
    SentEvent sent =
        new SentEvent("calls", new Event(0, "s0", List.of()), Projection.of(List.of()));
    return CommandCodec.encode(List.of(Block.abridgeable(0, List.of(sent.withSeq(seq)))));
  }
}
