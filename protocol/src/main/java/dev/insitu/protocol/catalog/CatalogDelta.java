package dev.insitu.protocol.catalog;

import dev.insitu.protocol.message.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * Lets a catalog travel without the rule texts that its receiver already has. A member's ids name
 * one text for good, so a text is sent once, however many changes follow while it is held.
 */
public final class CatalogDelta {
  private static final String OMITTED = "";

  private record MemberId(int lane, int member) {}

  private CatalogDelta() {}

  /** The later catalog, without the texts of the members that the base has too. */
  public static Message.Catalog of(Message.Catalog later, Message.Catalog base) {
    Map<MemberId, String> known = textsOf(base);
    return withTexts(later, (id, text) -> text.equals(known.get(id)) ? OMITTED : text);
  }

  /** The whole catalog, unless the base lacks one of the omitted texts. */
  public static Optional<Message.Catalog> apply(Message.Catalog delta, Message.Catalog base) {
    Map<MemberId, String> known = textsOf(base);
    return Optional.of(
            withTexts(
                delta, (id, text) -> text.equals(OMITTED) ? known.getOrDefault(id, OMITTED) : text))
        .filter(whole -> !textsOf(whole).containsValue(OMITTED));
  }

  private static Map<MemberId, String> textsOf(Message.Catalog catalog) {
    Map<MemberId, String> texts = new HashMap<>();
    for (LaneSpec lane : catalog.lanes()) {
      lane.members()
          .forEach(member -> texts.put(new MemberId(lane.id(), member.id()), member.text()));
    }
    return texts;
  }

  private static Message.Catalog withTexts(
      Message.Catalog catalog, BiFunction<MemberId, String, String> change) {
    List<LaneSpec> lanes =
        catalog.lanes().stream()
            .map(
                lane ->
                    lane.with(
                        lane.members().stream()
                            .map(
                                member ->
                                    member.withText(
                                        change.apply(
                                            new MemberId(lane.id(), member.id()), member.text())))
                            .toList()))
            .toList();
    return new Message.Catalog(
        catalog.version(),
        catalog.changedMs(),
        catalog.beganMs(),
        catalog.recoveredMs(),
        catalog.streams(),
        lanes,
        catalog.wantedWindowMs(),
        catalog.signature(),
        catalog.extras());
  }
}
