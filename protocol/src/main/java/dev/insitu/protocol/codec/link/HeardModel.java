package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.message.Command;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;

/**
 * Codes the sites' beats. Nearly always a site follows the same one as last time, and has the same
 * beat.
 */
final class HeardModel {
  static final Command.Heard BLANK = new Command.Heard(Map.of());

  // These bound what a peer can make this end remember.
  private static final int MAX_SITES = 4096;
  private static final int MAX_NAME_CHARS = 64;

  private enum Field {
    SITES,
    FIRST_BEAT,
    BEAT
  }

  private final Coder coder;
  private final NumberModel numbers;
  private final FlagModel follows;
  private final TextModel names;
  private final Map<String, String> successors = new HashMap<>();
  private String site = "";
  private long beat;

  HeardModel(Coder coder) {
    this.coder = coder;
    this.numbers = new NumberModel(coder, Field.values().length);
    this.follows = new FlagModel(coder, 2);
    this.names = new TextModel(coder, 1);
  }

  Command.Heard code(Command.Heard given) {
    site = "";
    Map<String, Long> beats = new TreeMap<>();
    // A site that is foreseen takes no memory for its name.
    int count =
        coder.allocate(numbers.code(Field.SITES.ordinal(), given.beats().size()), Integer.BYTES);
    Iterator<Map.Entry<String, Long>> each = given.beats().entrySet().iterator();
    for (int i = 0; i < count; i++) {
      next(each.hasNext() ? each.next() : Map.entry("", 0L));
      beats.put(site, beat);
    }
    return new Command.Heard(beats);
  }

  private void next(Map.Entry<String, Long> given) {
    String before = site;
    String expected = successors.getOrDefault(before, "");
    site =
        follows.code(before.isEmpty() ? 0 : 1, given.getKey().equals(expected))
            ? expected
            : names.code(0, given.getKey());
    if (successors.size() < MAX_SITES && before.length() + site.length() <= 2 * MAX_NAME_CHARS) {
      successors.put(before, site);
    }
    beat =
        numbers.near(
            (before.isEmpty() ? Field.FIRST_BEAT : Field.BEAT).ordinal(), beat, given.getValue());
  }
}
