package dev.insitu.protocol.catalog;

import dev.insitu.protocol.message.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;

/**
 * Lets a catalog travel without the rule texts that its receiver already has. A member's ids name
 * one text for good, so a text is sent once, however many changes follow while it is held.
 */
public final class CatalogDelta {
  private static final String OMITTED = "";

  private record MemberId(int lane, int member) {}

  private CatalogDelta() {}

  /** The later catalog, without the texts and ranges of the members that the base has too. */
  public static Message.Catalog of(Message.Catalog later, Message.Catalog base) {
    return changeShared(
        later,
        base,
        (member, known) ->
            member.text().equals(known.text()) && member.ranges().equals(known.ranges())
                ? member.with(OMITTED, Map.of())
                : member);
  }

  /** The whole catalog, unless the base lacks one of the omitted texts. */
  public static Optional<Message.Catalog> apply(Message.Catalog delta, Message.Catalog base) {
    return Optional.of(
            changeShared(
                delta,
                base,
                (member, known) ->
                    isOmitted(member) ? member.with(known.text(), known.ranges()) : member))
        .filter(whole -> membersOf(whole).values().stream().noneMatch(CatalogDelta::isOmitted));
  }

  private static boolean isOmitted(LaneSpec.Member member) {
    return member.text().equals(OMITTED);
  }

  private static Map<MemberId, LaneSpec.Member> membersOf(Message.Catalog catalog) {
    Map<MemberId, LaneSpec.Member> members = new HashMap<>();
    for (LaneSpec lane : catalog.lanes()) {
      lane.members().forEach(member -> members.put(new MemberId(lane.id(), member.id()), member));
    }
    return members;
  }

  /** Changes each member that the base has too, given its form there. */
  private static Message.Catalog changeShared(
      Message.Catalog catalog, Message.Catalog base, BinaryOperator<LaneSpec.Member> change) {
    Map<MemberId, LaneSpec.Member> shared = membersOf(base);
    List<LaneSpec> lanes = new ArrayList<>();
    for (LaneSpec lane : catalog.lanes()) {
      List<LaneSpec.Member> members = new ArrayList<>();
      for (LaneSpec.Member member : lane.members()) {
        LaneSpec.Member known = shared.get(new MemberId(lane.id(), member.id()));
        members.add(known == null ? member : change.apply(member, known));
      }
      lanes.add(lane.with(List.copyOf(members)));
    }
    return new Message.Catalog(
        catalog.version(),
        catalog.changedMs(),
        catalog.beganMs(),
        catalog.recoveredMs(),
        catalog.streams(),
        List.copyOf(lanes),
        catalog.wantedWindowMs(),
        catalog.signature(),
        catalog.extras());
  }
}
