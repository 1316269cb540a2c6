package dev.insitu.protocol.codec.coding;

/** Codes a number that is often the same as the last one in its context. */
public final class SteadyModel {
  private final FlagModel repeats;
  private final NumberModel numbers;
  private final long[] last;

  public SteadyModel(Coder coder, int contexts) {
    this.repeats = new FlagModel(coder, contexts);
    this.numbers = new NumberModel(coder, contexts);
    this.last = new long[contexts];
  }

  public long code(int context, long number) {
    if (!repeats.code(context, number == last[context])) {
      last[context] = numbers.code(context, number);
    }
    return last[context];
  }

  /** Codes a difference, from a number that both ends know, that is often the same. */
  public long near(int context, long known, long number) {
    return known + code(context, number - known);
  }
}
