package dev.insitu.coordinator.gateway;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.catalog.NamedRule;
import dev.insitu.alertlog.catalog.RuleVersion;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.RaiseLevel;
import dev.insitu.protocol.proto.SiteAnswered;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Script;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Gives the log its catalog: from the voters' rules files when the log is new, and from the sites
 * when it was restored or emptied.
 *
 * <p>A site's version may be unknown here only because this coordinator lags behind the log. No
 * timer has to tell the two cases apart. The site's catalog goes through the log, and by its turn
 * there every version that was not lost has been applied. Only a catalog that a coordinator has
 * signed is taken back, so an unknown version proves a loss.
 */
public final class CatalogBootstrap {
  private final String node;
  private final Topology topology;
  private final Script file;
  private final Plan plan;
  private final AlertLogStateMachine alertLog;
  private final AlertProposer proposer;
  private final CatalogSigner signer;
  private final Map<Long, AlertProposer.Ticket> recoveries = new HashMap<>();
  private final Map<String, AlertProposer.Ticket> refusals = new HashMap<>();

  /** By member, when it last sent a forgery. Checking a signature takes milliseconds. */
  private final Map<String, Long> forgedMs = new HashMap<>();

  private Message.Catalog signed = Message.Catalog.NONE;
  private AlertProposer.@Nullable Ticket vote;
  private AlertProposer.@Nullable Ticket answer;

  public CatalogBootstrap(
      String node,
      Topology topology,
      Script file,
      Plan plan,
      AlertLogStateMachine alertLog,
      AlertProposer proposer) {
    this(node, topology, file, plan, alertLog, proposer, CatalogSigner.NONE);
  }

  public CatalogBootstrap(
      String node,
      Topology topology,
      Script file,
      Plan plan,
      AlertLogStateMachine alertLog,
      AlertProposer proposer,
      CatalogSigner signer) {
    this.signer = signer;
    this.node = node;
    this.topology = topology;
    this.file = file;
    this.plan = plan;
    this.alertLog = alertLog;
    this.proposer = proposer;
  }

  /**
   * Votes for this node's rules file, until the log has that vote or has been founded. From then
   * on, it raises a level that is too low for this build, and tells the log under which authority
   * this node signs.
   */
  public void poll(long nowMs) {
    if (vote != null && !vote.isDone()) {
      return;
    }
    if (alertLog.isFounded()) {
      if (!alertLog.catalog().level().allows(FeatureLevel.LOWEST)) {
        RaiseLevel.Builder raise = RaiseLevel.newBuilder().setLevel(FeatureLevel.LOWEST.number());
        vote =
            proposer.propose(
                new Command.Envelope(CommandBody.newBuilder().setRaiseLevel(raise).build()));
      } else if (alertLog.authorityOf(node) != signer.authority()) {
        vote = proposer.propose(new Command.Signer(node, signer.authority()));
      }
      return;
    }
    List<String> voters = topology.voters();
    List<String> rules = file.foundingTexts();
    Command.Found own =
        new Command.Found(node, voters.size() / 2 + 1, plan, file.streams(), rules, nowMs);
    if (voters.contains(node) && !alertLog.ruleSet().votes().has(own)) {
      vote = proposer.propose(own);
    }
  }

  /** The log's catalog as sites are to get it. */
  public Message.Catalog signedCatalog() {
    Message.Catalog latest = alertLog.catalog();
    signed = latest.version() == signed.version() ? signed : signer.sign(latest);
    return signed;
  }

  /** A site has reported under a catalog that the log has, so it brings back no further change. */
  public void onKnownCatalog() {
    OptionalLong sinceMs = alertLog.awaitsSiteSinceMs();
    if (sinceMs.isPresent() && (answer == null || answer.isDone())) {
      SiteAnswered.Builder answered = SiteAnswered.newBuilder().setSinceMs(sinceMs.getAsLong());
      answer =
          proposer.propose(
              new Command.Envelope(CommandBody.newBuilder().setSiteAnswered(answered).build()));
    }
  }

  /** Takes a site's answer to a {@link Message.CatalogRequest}. */
  public void receive(String site, String member, Message.Catalog catalog, long nowMs) {
    recoveries.values().removeIf(ticket -> ticket.isDone());
    if (alertLog.isFounded()
        && alertLog.ruleSet().readableSince(catalog.version()) == Long.MAX_VALUE
        && !recoveries.containsKey(catalog.version())
        && isGenuine(member, catalog, nowMs)) {
      // An alert that was raised after the site was last settled may end a lateness earlier.
      long settledMs = topology.timeOf(alertLog.settledBeat(site));
      long lostFromMs =
          Math.max(
              0, settledMs - Time.EVALUATED_MS - Lateness.extraMs(catalog.streams(), settledMs));
      recoveries.put(
          catalog.version(), proposer.propose(new Command.Recover(catalog, lostFromMs, nowMs)));
    }
  }

  /** Keeps a version that a site can't prepare out of the catalog. The one before it stays. */
  public void refuse(String site, Message.NoRoom declined, long nowMs) {
    refusals.values().removeIf(ticket -> ticket.isDone());
    NamedRule rule = alertLog.ruleSet().named().get(declined.rule());
    RuleVersion version = rule == null ? null : rule.preparing();
    if (version != null && version.version() == declined.version() && version.rule().covers(site)) {
      String reason =
          "the site %s has no memory to prepare it; give its members more heap, or delete a rule, and put it again"
              .formatted(site);
      refusals.computeIfAbsent(
          declined.rule(),
          name ->
              proposer.propose(new Command.RefuseRule(name, declined.version(), reason, nowMs)));
    }
  }

  private boolean isGenuine(String member, Message.Catalog catalog, long nowMs) {
    if (Math.abs(nowMs - forgedMs.getOrDefault(member, Time.MIN_TIME))
        < Timeouts.ALERT_DEADLINE_MS) {
      return false;
    }
    boolean genuine = signer.isGenuine(catalog);
    if (!genuine) {
      forgedMs.put(member, nowMs);
    }
    return genuine;
  }
}
