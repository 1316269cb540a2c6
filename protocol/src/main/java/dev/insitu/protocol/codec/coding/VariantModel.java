package dev.insitu.protocol.codec.coding;

import static dev.insitu.protocol.codec.WireException.require;

import java.util.List;

/** Codes which record of a sealed interface comes next, as its position in a list of blanks. */
public final class VariantModel<T> {
  private final List<T> blanks;
  private final SymbolModel kinds;

  public VariantModel(Coder coder, List<T> blanks, int contexts) {
    this.blanks = blanks;
    this.kinds = new SymbolModel(coder, NumberModel.width(blanks.size() - 1), contexts);
  }

  /** Returns a record of the coded kind, whose fields are to be coded next. */
  public T code(int context, T given) {
    int givenKind = kindOf(given);
    int kind = kinds.code(context, givenKind);
    require(kind < blanks.size(), "unknown kind of record");
    return kind == givenKind ? given : blanks.get(kind);
  }

  public int kindOf(T record) {
    int kind = 0;
    while (blanks.get(kind).getClass() != record.getClass()) {
      kind++;
    }
    return kind;
  }
}
