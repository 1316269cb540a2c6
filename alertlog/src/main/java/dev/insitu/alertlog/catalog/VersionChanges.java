package dev.insitu.alertlog.catalog;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.ChangeReceipt;
import dev.insitu.protocol.proto.ChangeRule;
import dev.insitu.protocol.proto.ChangeSetId;
import dev.insitu.protocol.proto.ChangeSetMember;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Shadow;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Applies the commands that put, activate, refuse and delete the rules of the {@link Rulebook}. */
public final class VersionChanges {
  /** Far more sets than can be preparing at once. */
  private static final int MOST_EARLIER_SETS = 64;

  private final RuleTable rules;
  private final RuleHistory history;
  private final Function<String, Optional<Rule>> parser;

  /** Makes a new catalog, which was changed at this instant. */
  private final LongConsumer publisher;

  VersionChanges(
      RuleTable rules,
      RuleHistory history,
      Function<String, Optional<Rule>> parser,
      LongConsumer publisher) {
    this.rules = rules;
    this.history = history;
    this.parser = parser;
    this.publisher = publisher;
  }

  /** Does nothing if the rule lacks the expected tag, unless this is a repeat. */
  public void change(ChangeRule change, int leastVersion) {
    String name = change.getName();
    if (!hasExpectedTag(change)) {
      return;
    }
    long atMs = change.getAtMs();
    if (change.getText().isEmpty()) {
      delete(new Command.DeleteRule(name, atMs, change.getAskedMs(), change.getSeenMs()));
      return;
    }
    if (!change.hasRestoresMs() && !history.isOvertaken(name, change.getAskedMs())) {
      rules.confirm(name, change.getText(), atMs, leastVersion > 1);
    }
    long heardMs = history.lastHeardMs(name);
    put(
        new Command.PutRule(change.getText(), atMs, change.getAskedMs(), change.getSeenMs()),
        leastVersion);
    if (change.hasRestoresMs() && rules.level().allows(FeatureLevel.V15)) {
      history.backdate(name, Math.max(heardMs, change.getRestoresMs()));
    }
    NamedRule after = rules.named(name);
    RuleVersion prepared = after.preparing();
    if (change.hasRestoresMs() && prepared != null && prepared.fromMs() == atMs) {
      history
          .restored()
          .noteChange(name, prepared.version(), prepared.rule().text(), change.getRestoresMs());
    }
    if (change.hasSet() && after.isAlready(change.getText())) {
      history.putSetMember(
          name,
          ChangeSetMember.newBuilder()
              .setSet(change.getSet())
              .setVersion(after.newest().orElseThrow().version())
              .setPutMs(atMs)
              .addAllEarlierSets(
                  change.getKeepsSets() ? otherSetsOf(after, change.getSet()) : List.of())
              .build());
      activateSetOf(after, atMs + Rulebook.NOTICE_MS);
    }
  }

  private List<ChangeSetId> otherSetsOf(NamedRule rule, ChangeSetId latest) {
    return history.setMemberOf(rule).stream()
        .flatMap(ChangeSet::idsIn)
        .filter(id -> !id.equals(latest))
        .limit(MOST_EARLIER_SETS)
        .toList();
  }

  private boolean hasExpectedTag(ChangeRule change) {
    NamedRule before = rules.named(change.getName());
    return !change.hasExpectedTag()
        || change.getExpectedTag().equals(before.tag().orElse(""))
        || before.isAlready(change.getText());
  }

  /** Why {@link #change} would do nothing. */
  Optional<ChangeOutcome> obstacleTo(ChangeRule change) {
    Optional<ChangeOutcome> conflict = Optional.of(ChangeOutcome.CHANGE_CATALOG_CONFLICT);
    NamedRule before = rules.named(change.getName());
    if (!hasExpectedTag(change) || history.isOvertaken(change.getName(), change.getAskedMs())) {
      return conflict;
    } else if (change.getText().isEmpty()) {
      return rules.all().containsKey(change.getName()) ? Optional.empty() : conflict;
    } else if (before.isAlready(change.getText()) || before.hasCurrent(change.getText())) {
      return Optional.empty();
    }
    return parser
        .apply(change.getText())
        .map(rule -> lackOfRoom(rule, change.getAtMs()))
        .orElse(conflict);
  }

  private Optional<ChangeOutcome> lackOfRoom(Rule rule, long atMs) {
    if (rules.held().overtaking(rule.name()).refusal(rule, atMs).isPresent()) {
      return Optional.of(ChangeOutcome.CHANGE_CATALOG_CONFLICT);
    }
    return PreparationLimit.hasRoom(rules.all().values(), history, rule.name(), atMs)
        ? Optional.empty()
        : Optional.of(ChangeOutcome.CHANGE_NO_ROOM_YET);
  }

  /** Notes the version that this change has just put or deleted. */
  void noteResult(ChangeRule change, ChangeReceipt.Builder receipt) {
    if (change.getText().isEmpty()) {
      history
          .lastDeleted(change.getName())
          .ifPresent(it -> receipt.setRuleVersion(it.version()).setDeletedMs(it.fromMs()));
    } else {
      rules.named(change.getName()).newest().ifPresent(it -> receipt.setRuleVersion(it.version()));
    }
  }

  /** A new version gets at least the number {@code leastVersion}. */
  public void put(Command.PutRule put, int leastVersion) {
    Rule rule = parser.apply(put.text()).orElse(null);
    if (rule == null || history.isOvertaken(rule.name(), put.askedMs())) {
      return;
    }
    if (rules.named(rule.name()).isAlready(rule.text())) {
      history.noteAsked(rule.name(), put.seenMs());
    } else if (rules.named(rule.name()).hasCurrent(rule.text())) {
      history.noteAsked(rule.name(), put.seenMs());
      rules.dropCandidate(rule.name());
      publisher.accept(put.atMs());
    } else if (lackOfRoom(rule, put.atMs()).isEmpty()) {
      history.noteAsked(rule.name(), put.seenMs());
      rules.prepare(rules.enter(rule, put.atMs(), leastVersion));
      publisher.accept(put.atMs());
    }
  }

  public void activate(Command.ActivateRule activate) {
    NamedRule rule = rules.named(activate.name());
    ChangeSetMember member = history.setMemberOf(rule).orElse(null);
    if (member == null) {
      rules
          .activate(rule.name(), activate.version(), activate.fromMs())
          .ifPresent(
              fromMs -> {
                publisher.accept(fromMs);
                endPromotedShadow(rule.name(), fromMs);
              });
    } else if (member.getVersion() == activate.version()) {
      history.putSetMember(rule.name(), member.toBuilder().setReady(true).build());
      activateSetOf(rule, activate.fromMs());
    }
  }

  private void activateSetOf(NamedRule rule, long fromMs) {
    ChangeSet set = ChangeSet.of(rule, rules.all().values(), history).orElseThrow();
    if (set.isReady()) {
      LongStream.Builder liveMs = LongStream.builder();
      for (ChangeSet.Member member : set.members()) {
        rules.activate(member.rule().name(), member.row().getVersion(), fromMs).ifPresent(liveMs);
      }
      liveMs
          .build()
          .max()
          .ifPresent(
              lastMs -> {
                publisher.accept(lastMs);
                set.members().forEach(member -> endPromotedShadow(member.rule().name(), lastMs));
              });
    }
  }

  /** A shadow runs until its text is in force, so a promotion that is refused loses nothing. */
  private void endPromotedShadow(String name, long fromMs) {
    NamedRule shadow = rules.named(Shadow.nameOf(name));
    RuleVersion current = rules.named(name).current();
    RuleVersion wanted = shadow.preparing() != null ? shadow.preparing() : shadow.current();
    if (current != null
        && wanted != null
        && Shadow.plainText(wanted.rule().text()).equals(current.rule().text())) {
      long askedMs = history.lastAskedMs(shadow.name());
      delete(new Command.DeleteRule(shadow.name(), fromMs, askedMs, askedMs));
    }
  }

  public void refuse(Command.RefuseRule refuse) {
    if (rules.refuse(refuse.name(), refuse.version(), refuse.reason())) {
      publisher.accept(refuse.atMs());
    }
  }

  public void delete(Command.DeleteRule delete) {
    if (rules.all().containsKey(delete.name())
        && !history.isOvertaken(delete.name(), delete.askedMs())) {
      history.noteAsked(delete.name(), delete.seenMs());
      NamedRule rule = rules.named(delete.name());
      long fromMs =
          rule.current() == null
              ? Math.max(delete.fromMs(), history.of(delete.name()).changedMs())
              : history.changeInTurn(delete.name(), delete.fromMs(), delete.fromMs());
      int version = Objects.requireNonNullElse(rule.current(), rule.candidate()).version();
      history.noteDeleted(delete.name(), new RuleSet.Deleted(version, fromMs));
      rules.remove(delete.name(), fromMs);
      publisher.accept(fromMs);
    }
  }
}
