package dev.insitu.protocol.codec.coding;

/** Learns how often something is true, apart for each context. */
public final class FlagModel {
  private final Coder coder;
  private final int[] odds;

  public FlagModel(Coder coder, int contexts) {
    this.coder = coder;
    this.odds = new int[contexts];
  }

  public boolean code(int context, boolean flag) {
    return coder.bit(odds, context, Coder.EAGER, flag ? 1 : 0) == 1;
  }
}
