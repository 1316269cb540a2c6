package dev.insitu.lab.simulator;

import dev.insitu.protocol.message.Message;

/** Sees every message that leaves a location. */
public interface Tap {
  void sent(long atMs, String from, String to, Message message);
}
