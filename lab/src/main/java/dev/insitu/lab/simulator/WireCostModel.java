package dev.insitu.lab.simulator;

import dev.insitu.protocol.message.Message;
import dev.insitu.transport.DatagramLossDetector;
import dev.insitu.transport.Datagrams;
import dev.insitu.transport.Frames;
import dev.insitu.transport.ReorderBuffer;
import dev.insitu.transport.RetransmitSender;
import dev.insitu.transport.Signal;

/**
 * What the messages of one connection cost on the wire. It finds out by sending each from a real
 * link's one end to its other, over a path that loses nothing and takes no time. What the other end
 * says in return is charged with the message that prompts it, or else with the next.
 */
final class WireCostModel implements RetransmitSender.Ways {
  private final Timeline timeline;
  private final RetransmitSender sender = new RetransmitSender(this);
  private final ReorderBuffer reorderBuffer = new ReorderBuffer(payload -> {});
  private final DatagramLossDetector lossDetector;
  private int unflushedBytes;
  private int unchargedBytes;

  WireCostModel(Timeline timeline) {
    this.timeline = timeline;
    this.lossDetector =
        new DatagramLossDetector(reorderBuffer, timeline::nowMs, timeline::after, this::reply);
  }

  int wireBytes(Message message, byte[] payload) {
    lossDetector.onRead(Datagrams.isRequest(message));
    if (!Datagrams.isRequest(message)) {
      return wireBytes(Datagrams.isRoutine(message), payload);
    }
    sender.sendRequest(payload, timeline.nowMs());
    return takeBytes();
  }

  int wireBytes(boolean routine, byte[] payload) {
    sender.send(payload, routine, timeline.nowMs());
    return takeBytes();
  }

  private int takeBytes() {
    int bytes = unchargedBytes + (unflushedBytes == 0 ? 0 : TrafficMeter.wireBytes(unflushedBytes));
    unflushedBytes = 0;
    unchargedBytes = 0;
    return bytes;
  }

  @Override
  public void stream(byte[] payload) {
    unflushedBytes += Frames.bytesOf(payload);
    reorderBuffer.fromStream(payload);
    lossDetector.onMessage();
  }

  @Override
  public void signal(Signal signal) {
    unflushedBytes += Frames.bytesOf(signal);
    if (signal instanceof Signal.Jump jump) {
      reorderBuffer.jump(jump.number());
    }
  }

  @Override
  public void datagram(long number, byte[] payload) {
    unchargedBytes += Datagrams.wireBytes(payload.length);
    reorderBuffer.fromDatagram(number, payload);
    reorderBuffer.confirmation(timeline.nowMs()).ifPresent(this::reply);
    lossDetector.onDatagram(number);
  }

  /** As nothing is lost, asking for what is missing costs bytes but changes nothing. */
  private void reply(Signal signal) {
    unchargedBytes += TrafficMeter.wireBytes(Frames.bytesOf(signal));
    if (signal instanceof Signal.Confirmation confirmation) {
      sender.confirm(confirmation.number(), timeline.nowMs());
    }
  }
}
