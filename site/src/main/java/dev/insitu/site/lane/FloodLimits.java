package dev.insitu.site.lane;

/**
 * How many events of one key a site sends before that key has to wait.
 *
 * @param burst how many new events of a key are pushed unasked before it counts as flooding
 * @param reserve how many events of flooding and giant keys a site may send at once when they are
 *     pulled. It earns half as many again in each second, and up to twice that if they are short.
 */
public record FloodLimits(int burst, int reserve) {
  /** The reserve holds a number that a crowd of 5,000 has dialed at one site. */
  public static final FloodLimits USUAL = new FloodLimits(2_048, 8_192);
}
