package dev.insitu.coordinator;

import dev.insitu.protocol.Command;
import dev.insitu.protocol.Lane;
import dev.insitu.protocol.LaneSpec;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Topology;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;

/** The lanes that this coordinator judges, each with its board and its judge. */
final class Docket {
  private final Topology topology;

  private final int shard;
  private final int shards;
  private final BiFunction<Lane, List<Judge>, Judge> appoint;
  private final Map<Integer, Judge> judges = new TreeMap<>();
  private long version;

  Docket(String node, Topology topology, BiFunction<Lane, List<Judge>, Judge> appoint) {

    List<String> team = topology.teamOf(node).members();
    this.topology = topology;

    this.shard = team.indexOf(node);
    this.shards = team.size();
    this.appoint = appoint;
  }

  /** The position, in a team of this size, of the member that owns a key. */
  static int shardOf(String key, int shards) {
    return (int) ((key.hashCode() * 0x9E3779B97F4A7C15L >>> 33) % shards);
  }

  /** The version of the catalog that it has adopted. */
  long version() {
    return version;
  }

  boolean owns(String key) {
    return shardOf(key, shards) == shard;
  }

  /** False for the board of a lane that has expired, or that a recovery has renumbered. */
  boolean has(Board board) {
    return judges.containsKey(board.lane().id());
  }

  Collection<Judge> judges() {
    return judges.values();
  }

  /** Follows a change of the catalog. */
  void adopt(Message.Catalog catalog) {
    if (catalog.version() == version) {
      return;
    }
    version = catalog.version();
    judges.keySet().retainAll(catalog.lanes().stream().map(LaneSpec::id).toList());
    judges().forEach(judge -> judge.retainEarlier(judges()));
    for (LaneSpec spec : catalog.lanes()) {
      Lane lane = new Lane(spec, catalog.streams());
      Judge known = judges.get(spec.id());
      if (known == null) {
        List<Judge> earlier =
            judges().stream()
                .filter(judge -> judge.board().lane().spec().untilMs() == spec.fromMs())
                .toList();
        judges.put(spec.id(), appoint.apply(lane, earlier));
      } else {
        known.board().update(lane);
      }
    }
  }

  /** Drops all that the sites have said. */
  void clear(Message.Catalog catalog) {
    judges.clear();
    version = 0;
    adopt(catalog);
  }

  void take(SiteView site, Statement statement) {
    Judge judge = judges.get(statement.lane());
    if (judge != null && judge.board().lane().covers(site.name)) {
      judge.board().take(site, statement);
    }
  }

  void recall(Command.Known known) {
    Judge judge = judges.get(known.lane());
    if (judge != null) {
      judge.board().recall(known.key(), known.event());
    }
  }

  /** Whether the site has opened every lane that covers it. */
  boolean isOpenAt(SiteView site) {
    return judges().stream()
        .map(Judge::board)
        .allMatch(board -> board.isOpenAt(site) || !board.lane().covers(site.name));
  }

  boolean isOpenAtReachable(List<SiteView> sites) {
    return sites.stream().allMatch(site -> !site.reachable || isOpenAt(site));
  }

  /** An inspection of the window that ends at this instant, in the lane that answers for it. */
  Optional<Inspection> inspect(String rule, String key, long endMs) {
    for (Judge judge : judges()) {
      Lane lane = judge.board().lane();
      for (int position = 0; position < lane.members().size(); position++) {
        Lane.Member member = lane.members().get(position);
        if (member.rule().name().equals(rule)
            && endMs >= lane.spec().fromMs()
            && endMs < member.untilMs()) {
          return Optional.of(new Inspection(judge.board(), position, key, endMs));
        }
      }
    }
    return Optional.empty();
  }
}
