package dev.insitu.lab.field;

import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.rules.Rule;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Who checks which keys. For each column that some rule is partitioned by, the keys are hashed into
 * piles that are small enough for memory. A machine gets piles in proportion to its members.
 */
final class Piles {
  private static final long EVENTS_IN_A_PILE = 100_000;

  /** The machines that check, and one rule for each column of keys. */
  final List<String> checkers;

  final List<Rule> keyings;

  private final List<Place> places = new ArrayList<>();
  private final int[] counts;
  private final int oneIn;

  /** A pile, by its machine's position among the checkers and its number there. */
  record Place(int checker, int pile) {}

  /** Lost machines get no piles, and only one key in so many is checked. */
  Piles(Fleet fleet, Programme programme, List<String> lost, int oneIn) throws IOException {
    this.oneIn = oneIn;
    List<LocalNode> members =
        fleet.members().stream().filter(it -> !lost.contains(fleet.hostOf(it.name()))).toList();
    checkers = fleet.hosts(members);
    Map<Integer, Rule> byColumn = new TreeMap<>();
    fleet.rules().forEach(rule -> byColumn.putIfAbsent(rule.keyColumn(), rule));
    keyings = List.copyOf(byColumn.values());
    counts = new int[checkers.size()];
    long events = programme.calls() / oneIn;
    long perMember = 1 + events / EVENTS_IN_A_PILE / members.size();
    for (LocalNode member : members) {
      int checker = checkers.indexOf(fleet.hostOf(member.name()));
      for (int i = 0; i < perMember; i++) {
        places.add(new Place(checker, counts[checker]));
        counts[checker] += keyings.size();
      }
    }
  }

  boolean checks(String key) {
    return HashCommon.murmurHash3((long) key.hashCode()) % oneIn == 0
        || key.equals(Traffic.HOT_NUMBER);
  }

  Place placeOf(int keying, String key) {
    Place first = places.get(Math.floorMod(HashCommon.murmurHash3(key.hashCode()), places.size()));
    return new Place(first.checker(), first.pile() + keying);
  }

  int keyingOf(Rule rule) {
    return keyings.stream().map(Rule::keyColumn).toList().indexOf(rule.keyColumn());
  }

  Rule keyingAt(int pile) {
    return keyings.get(pile % keyings.size());
  }

  int countAt(int checker) {
    return counts[checker];
  }
}
