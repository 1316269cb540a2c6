package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.link.RuleBytes.Account;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Turns the accounts of {@link RuleBytes} into the names of rules. Not thread-safe. */
public final class RuleNames {
  private final Map<Account, List<String>> names = new HashMap<>();
  private long version;

  /** Learns the rules of a catalog, and keeps those of earlier ones. */
  public void learn(Message.Catalog catalog) {
    if (catalog.version() == version) {
      return;
    }
    version = catalog.version();
    for (LaneSpec lane : catalog.lanes()) {
      Set<String> all = new LinkedHashSet<>();
      Set<String> live = new LinkedHashSet<>();
      for (LaneSpec.Member member : lane.members()) {
        List<String> own =
            names.computeIfAbsent(
                new Account(lane.id(), member.id()), unknown -> List.of(nameOf(member, catalog)));
        all.addAll(own);
        if (member.untilMs() == Time.MAX_TIME) {
          live.addAll(own);
        }
      }
      names.put(
          new Account(lane.id(), Statement.ALL_RULES), List.copyOf(live.isEmpty() ? all : live));
    }
  }

  /** Forgets what this catalog no longer has, and returns the names that are left. */
  public Set<String> retain(Message.Catalog catalog) {
    Set<Account> held = new HashSet<>();
    for (LaneSpec lane : catalog.lanes()) {
      held.add(new Account(lane.id(), Statement.ALL_RULES));
      lane.members().forEach(member -> held.add(new Account(lane.id(), member.id())));
    }
    names.keySet().retainAll(held);
    return names.values().stream().flatMap(List::stream).collect(Collectors.toSet());
  }

  /** What a lane's rules share is divided evenly among them. Unknown accounts are left out. */
  public Map<String, Double> apportion(Map<Account, Double> accounts) {
    Map<String, Double> byName = new TreeMap<>();
    accounts.forEach(
        (account, bytes) -> {
          List<String> owners = names.getOrDefault(account, List.of());
          owners.forEach(name -> byName.merge(name, bytes / owners.size(), Double::sum));
        });
    return byName;
  }

  private static String nameOf(LaneSpec.Member member, Message.Catalog catalog) {
    return Script.parseRule(member.text(), catalog.streams()).name();
  }
}
