package dev.insitu.replication.peers;

/** How one connection carries frames. It passes those that arrive up the channel's pipeline. */
interface Framing {
  /** Adds its handlers to the pipeline, above TLS and below the handler of this name. */
  void install(String below);

  /** The other end has proved that it is this member. It is called before any frame is sent. */
  void open(String member);

  /** What a frame is, for how it travels. */
  enum Pace {
    /** Of a kind that comes in a steady flow. */
    ROUTINE,
    RARE,
    /** It may overtake frames of the other two. */
    URGENT
  }

  /** Sends a frame, from any thread. */
  void send(Frame frame, Pace pace);

  /** Whether an urgent frame does overtake others. */
  boolean hasFastLane();

  /** Whether a routine frame can be lost, and is then sent again only once another follows it. */
  boolean needsProbes();
}
