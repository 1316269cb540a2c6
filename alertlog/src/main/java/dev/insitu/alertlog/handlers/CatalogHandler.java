package dev.insitu.alertlog.handlers;

import dev.insitu.alertlog.catalog.CatalogGuard;
import dev.insitu.alertlog.catalog.CatalogState;
import dev.insitu.alertlog.catalog.EarlierWidths;
import dev.insitu.alertlog.catalog.NamedRule;
import dev.insitu.alertlog.catalog.RuleVersion;
import dev.insitu.alertlog.catalog.Rulebook;
import dev.insitu.alertlog.owed.GapHandler;
import dev.insitu.alertlog.sites.HeardHandler;
import dev.insitu.alertlog.sites.SiteTable;
import dev.insitu.alertlog.store.ChangeGuard;
import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.alertlog.store.StateMap;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.ChangeRule;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.SiteAnswered;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Applies the changes of streams, rules and the feature level, and writes the gaps that they cause.
 */
public final class CatalogHandler implements StateHandler {
  /** No rule is edited more often than this for long. */
  private static final long MS_PER_VERSION = 10_000;

  private final CatalogState catalog;
  private final SiteTable sites;
  private final HeardHandler heard;
  private final GapHandler gaps;
  private final StateMap<Command.Found> votes;
  private final StateMap<Command.Signer> signers;
  private final StateMap<Command.RuleProgress> ruleProgress;
  private final StateMap<SiteAnswered> answered;
  private final EarlierWidths widths;

  public CatalogHandler(
      StateMaps maps, CatalogState catalog, SiteTable sites, HeardHandler heard, GapHandler gaps) {
    this.catalog = catalog;
    this.sites = sites;
    this.heard = heard;
    this.gaps = gaps;
    votes = maps.ofCommands("votes", Command.Found.class);
    signers = maps.ofCommands("signers", Command.Signer.class);
    ruleProgress = maps.ofCommands("rule progress", Command.RuleProgress.class);
    answered = maps.ofRows("site answered", SiteAnswered.parser());
    widths = new EarlierWidths(maps);
  }

  public EarlierWidths widths() {
    return widths;
  }

  @Override
  public void register(CommandRouter router) {
    ChangeGuard guard = new CatalogGuard(catalog);
    router.guard(guard, CommandBody.KindCase.CHANGE_RULE, CommandBody.KindCase.DECLARE_TABLE);
    router.on(
        CommandBody.KindCase.DECLARE_TABLE,
        (batch, body) -> change(batch, book -> book.declare(body.getDeclareTable())));
    router.guard(guard, Command.PutStream.class);
    router.on(Command.Found.class, this::found);
    router.on(Command.Recover.class, this::recover);
    router.on(Command.ActivateRule.class, this::activate);
    router.on(
        Command.PutStream.class,
        (batch, put) -> {
          widths.note(batch, put, catalog.rulebook().catalog());
          change(batch, book -> book.put(put));
        });
    router.on(
        Command.PutRule.class,
        (batch, put) ->
            change(batch, book -> book.versions().put(put, leastVersionAt(put.atMs()))));
    router.on(
        Command.RefuseRule.class,
        (batch, refuse) -> change(batch, book -> book.versions().refuse(refuse)));
    router.on(
        Command.DeleteRule.class,
        (batch, delete) -> change(batch, book -> book.versions().delete(delete)));
    router.on(
        Command.Refilter.class, (batch, filter) -> change(batch, book -> book.refilter(filter)));
    router.on(
        CommandBody.KindCase.CHANGE_RULE, (batch, body) -> changeRule(batch, body.getChangeRule()));
    router.on(Command.RuleProgress.class, this::noteProgress);
    router.on(Command.Signer.class, this::noteSigner);
    router.on(CommandBody.KindCase.RAISE_LEVEL, this::raiseLevel);
    router.on(
        CommandBody.KindCase.SITE_ANSWERED,
        (batch, body) -> answered.put(batch, StateMap.LATEST, body.getSiteAnswered()));
  }

  @Override
  public void load() {
    catalog.load(votes.values());
  }

  @Override
  public void onCommandWritten() {
    catalog.publish();
  }

  /** What was last logged of a version that is preparing or in force. */
  public Command.RuleProgress progressOf(RuleVersion version) {
    String name = version.rule().name();
    return Objects.requireNonNullElseGet(
        ruleProgress.get(progressId(name, version.version())),
        () ->
            new Command.RuleProgress(
                name, version.version(), 0, 0, Command.RuleProgress.UNMEASURED));
  }

  /** How far the version of this rule that is in force was last logged to be behind, or 0. */
  public long lagMsOf(String name) {
    NamedRule rule = catalog.ruleSet().named().get(name);
    return rule == null || rule.current() == null ? 0 : progressOf(rule.current()).lagMs();
  }

  private static String progressId(String name, int version) {
    return version + "/" + name;
  }

  /** The authority that this coordinator was last logged to sign under, or 0. */
  public long authorityOf(String node) {
    Command.Signer signer = signers.get(node);
    return signer == null ? 0 : signer.authority();
  }

  /** Whether a site that has yet to be heard may bring back a rule that this log has lost. */
  public boolean mayHaveLostRules(long nowMs) {
    return !heard.hasHeardAnySite() || leastVersionAt(nowMs) > 1;
  }

  /**
   * When the log was founded or last found a loss, unless a site has answered since. Until one has,
   * an emptied log looks like a new one, and a restored one does not know what it lacks.
   */
  public OptionalLong awaitsSiteSinceMs() {
    Message.Catalog own = catalog.ruleSet().catalog();
    long sinceMs = gaps.lossFoundMs().orElse(own.beganMs());
    SiteAnswered last = answered.get(StateMap.LATEST);
    return catalog.isFounded() && (last == null || last.getSinceMs() != sinceMs)
        ? OptionalLong.of(sinceMs)
        : OptionalLong.empty();
  }

  /** Changes the rulebook, and stores whatever has come of that. */
  public void change(Batch batch, Consumer<Rulebook> change) {
    change.accept(catalog.rulebook());
    save(batch);
  }

  private void save(Batch batch) {
    if (catalog.hasChanged()) {
      catalog.rulebook().save(batch);
      votes.removeIf(batch, vote -> true);
      ruleProgress.removeIf(batch, old -> !catalog.rulebook().isRunning(old.name(), old.version()));
    } else {
      catalog.rulebook().saveHistory(batch);
    }
  }

  private void found(Batch batch, Command.Found vote) {
    catalog.rulebook().found(vote);
    if (catalog.hasChanged() || catalog.isFounded()) {
      save(batch);
    } else {
      votes.put(batch, vote.voter(), vote);
    }
  }

  private void recover(Batch batch, Command.Recover recover) {
    // Until now the log knew of no loss, and another site may bring back more than this one.
    boolean moreMayReturn = gaps.lossFoundMs().isEmpty() && sites.siteList().names().size() > 1;
    catalog
        .rulebook()
        .recover(recover, moreMayReturn ? (int) (recover.atMs() / MS_PER_VERSION) : 1);
    if (!catalog.rulebook().lossFoundMs().equals(catalog.ruleSet().lossFoundMs())) {
      gaps.publishLoss(batch, recover.lostFromMs(), recover.atMs());
      gaps.extendGapsForEvents(batch, recover.atMs());
    }
    save(batch);
  }

  private void changeRule(Batch batch, ChangeRule change) {
    change(batch, book -> book.versions().change(change, leastVersionAt(change.getAtMs())));
    if (change.hasSet()) {
      // The last put of a set may activate it.
      gaps.extendGapsForEvents(batch, change.getAtMs() + Rulebook.NOTICE_MS);
    }
  }

  private void activate(Batch batch, Command.ActivateRule activate) {
    catalog.rulebook().versions().activate(activate);
    gaps.extendGapsForEvents(batch, activate.fromMs());
    save(batch);
  }

  private void raiseLevel(Batch batch, CommandBody body) {
    FeatureLevel level = FeatureLevel.of(body.getRaiseLevel().getLevel());
    change(
        batch,
        book -> {
          book.raise(level, body.getRaiseLevel().getFinerSums());
          book.noteRemovals(gaps.removals());
        });
  }

  private void noteProgress(Batch batch, Command.RuleProgress progress) {
    if (catalog.rulebook().isRunning(progress.name(), progress.version())) {
      ruleProgress.put(batch, progressId(progress.name(), progress.version()), progress);
    }
  }

  /** A site is sent a signature only with a new version, so a new authority needs one. */
  private void noteSigner(Batch batch, Command.Signer signer) {
    if (signer.authority() != authorityOf(signer.node())
        && signers.values().stream().anyMatch(old -> old.authority() != signer.authority())) {
      change(batch, Rulebook::publishAgain);
    }
    signers.put(batch, signer.node(), signer);
  }

  /**
   * A site that has not been heard since a loss may bring back versions whose alerts were
   * published. Until then, new versions are numbered by the time, as offsets are, to leave those
   * their numbers.
   */
  private int leastVersionAt(long atMs) {
    return heard.awaitsSiteSince(gaps.lossFoundMs(), atMs) ? (int) (atMs / MS_PER_VERSION) : 1;
  }
}
