package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.Outline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Codes an outline. Each of its sites is a step through the sorted list of those seen so far. */
final class OutlineModel {
  static final Outline BLANK = new Outline(0, 0, 0, 0, List.of());

  private static final int MOST_SITES = 1 << 12;

  private enum Field {
    BYTES,
    BEAT,
    LAST,
    SITES,
    STEP_AFTER_LONG,
    STEP_AFTER_SHORT
  }

  private final Coder coder;
  private final NumberModel numbers;
  private final TextModel names;
  private final List<String> known = new ArrayList<>();
  private Outline before = BLANK;
  private int position;
  private long step;

  OutlineModel(Coder coder) {
    this.coder = coder;
    this.numbers = new NumberModel(coder, Field.values().length);
    this.names = new TextModel(coder, 1);
  }

  Outline code(Outline given) {
    before =
        new Outline(
            (int) numbers.code(Field.BYTES.ordinal(), given.wholeBytes()),
            (int) coder.raw(Integer.SIZE, Integer.toUnsignedLong(given.wholeChecksum())),
            numbers.near(Field.BEAT.ordinal(), before.beat(), given.beat()),
            numbers.near(Field.LAST.ordinal(), before.lastMs(), given.lastMs()),
            numbers.list(Field.SITES.ordinal(), given.sites(), "", this::site));
    return before;
  }

  private String site(String given) {
    int found = Collections.binarySearch(known, given, Block.SITE_ORDER);
    step =
        numbers.code(
            (step == 1 ? Field.STEP_AFTER_SHORT : Field.STEP_AFTER_LONG).ordinal(),
            found < 0 ? 0 : 1 + Math.floorMod(found - position - 1, known.size()));
    if (step != 0) {
      require(!known.isEmpty(), "no site is known");
      position = Math.floorMod(position + step, known.size());
      coder.share(known.get(position));
      return known.get(position);
    }
    String name = names.code(0, given);
    found = Collections.binarySearch(known, name, Block.SITE_ORDER);
    if (found < 0 && known.size() < MOST_SITES && name.length() <= KeyTrails.MOST_NAME_CHARS) {
      position = -found - 1;
      known.add(position, name);
    }
    return name;
  }
}
