package dev.insitu.protocol.codec.coding;

import dev.insitu.protocol.codec.Decimal;
import org.jspecify.annotations.Nullable;

/** Codes doubles exactly, and cheaply if they are decimals of a few places. */
public final class DoubleModel {
  private static final int RAW = Decimal.MAX_PLACES + 1;
  private static final int FRACTION_BITS = 52;
  private static final int EXPONENT_OF_ONE = 0x3FF;

  /**
   * After so many values in a row with a trailing zero, the source is taken to have fewer places.
   */
  private static final int PATIENCE = 8;

  private final Coder coder;
  private final SymbolModel forms;

  /** By form. A source mostly has just one. */
  private final @Nullable NumberModel[] numbers = new NumberModel[RAW + 1];

  private final int contexts;

  // The two ends may differ in these: they only guide the choice of a form, which is then coded.
  private int usualPlaces;
  private int paddedInARow;

  public DoubleModel(Coder coder) {
    this(coder, 1);
  }

  public DoubleModel(Coder coder, int contexts) {
    this.coder = coder;
    this.forms = new SymbolModel(coder, NumberModel.width(RAW), 1);
    this.contexts = contexts;
  }

  public double code(double given) {
    return code(0, given);
  }

  public double code(int context, double given) {
    int form = forms.code(0, chooseForm(given));
    NumberModel own = numbers[form];
    own = own == null ? new NumberModel(coder, contexts) : own;
    numbers[form] = own;
    if (form != RAW) {
      return new Decimal(own.code(context, Decimal.at(given, form).digits()), form).value();
    }
    long bits = Double.doubleToRawLongBits(given);
    long exponent = own.near(0, EXPONENT_OF_ONE, bits >>> FRACTION_BITS);
    return Double.longBitsToDouble(exponent << FRACTION_BITS | coder.raw(FRACTION_BITS, bits));
  }

  /** Keeps to the usual places, so that 0.0010 is learned together with 0.0009 and 0.0011. */
  private int chooseForm(double value) {
    if (!Decimal.fits(value, Decimal.MAX_PLACES)) {
      return RAW;
    }
    int places = Decimal.shortest(value).places();
    if (places >= usualPlaces || ++paddedInARow > PATIENCE) {
      usualPlaces = places;
      paddedInARow = 0;
    }
    return usualPlaces;
  }
}
