package dev.insitu.coordinator.gateway;

import dev.insitu.coordinator.liveness.Assignment;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.LineBytes;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.message.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Passes what a gateway has taken from a site on to the owners of its team. */
record ShareDealer(
    String node, Network network, SiteGateway.Owner owner, Supplier<Assignment> assignments) {
  /**
   * Passes each member the statements on its shards, and those that have no key. A message for only
   * some shards goes only to their owners.
   */
  void deal(
      SiteId site,
      String leader,
      long wanted,
      List<Statement> statements,
      BiFunction<Long, List<Statement>, Message> share) {
    Assignment assignment = assignments.get();
    if (assignment.owned() == Shards.ALL && assignment.members().size() == 1) {
      owner.receive(site, share.apply(wanted, statements));
      return;
    }
    List<String> members = assignment.members();
    long[] shardsByMember = members.stream().mapToLong(assignment::shardsOf).toArray();
    List<List<Statement>> shares = new ArrayList<>();
    members.forEach(
        member -> shares.add(new ArrayList<>(3 * statements.size() / (2 * members.size()))));
    for (Statement statement : statements) {
      Statement.OfKey ofKey = statement.ofKey();
      int shard = ofKey != null ? Shards.of(ofKey.key()) : -1;
      for (int at = 0; at < shardsByMember.length; at++) {
        if (shard < 0 || Shards.contains(shardsByMember[at], shard)) {
          shares.get(at).add(statement);
        }
      }
    }
    for (int at = 0; at < shardsByMember.length; at++) {
      String member = members.get(at);
      long shards = wanted & shardsByMember[at];
      Message message = share.apply(shards, shares.get(at));
      if (member.equals(node)) {
        owner.receive(site, message);
      } else if (shards != Shards.NONE || message instanceof Message.Reports) {
        network.send(member, new Message.Relay(leader, member, message));
      }
    }
  }

  /**
   * An owner sees only its share, so it is told how much the site's line has carried. The site's
   * own announcements are not passed on, since they cost a dishonest member nothing.
   */
  void tellOfBusyLine(SiteId site, String leader, List<Statement> statements) {
    Message.Announcement carried = new Message.Announcement(LineBytes.of(statements));
    if (carried.bytes() >= LineBytes.LARGE) {
      tellOwners(site, leader, carried);
    }
  }

  void tellOwners(SiteId site, String leader, Message message) {
    for (String member : assignments.get().members()) {
      if (member.equals(node)) {
        owner.receive(site, message);
      } else {
        network.send(member, new Message.Relay(leader, member, message));
      }
    }
  }
}
