package dev.insitu.protocol.codec.coding;

import static dev.insitu.protocol.codec.WireException.require;

/** Learns how often each of a few symbols occurs, apart for each context that is ever used. */
public final class SymbolModel {
  private final Coder coder;
  private final int bits;
  private final int[][] odds;

  public SymbolModel(Coder coder, int bits, int contexts) {
    this.coder = coder;
    this.bits = bits;
    this.odds = new int[contexts][];
  }

  public int code(int context, int symbol) {
    require(symbol >>> bits == 0, "a field is out of range");
    if (odds[context] == null) {
      odds[context] = new int[1 << bits];
    }
    return coder.tree(odds[context], 0, Coder.EAGER, bits, symbol);
  }

  public <E extends Enum<E>> E code(int context, E constant, E[] constants) {
    int ordinal = code(context, constant.ordinal());
    require(ordinal < constants.length, "unknown constant");
    return constants[ordinal];
  }
}
