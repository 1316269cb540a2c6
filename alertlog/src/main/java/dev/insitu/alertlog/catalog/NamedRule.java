package dev.insitu.alertlog.catalog;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The versions of one rule that matter to its users.
 *
 * @param replaced the version that {@code current} took over from. It is still in force for the
 *     moment between an activation and the instant that it names.
 * @param current the version that was activated last, unless the rule was deleted since
 * @param candidate a later version that is preparing or was refused. Its {@code fromMs} is the time
 *     of its put.
 * @param refusal why the candidate was refused, if it was
 */
public record NamedRule(
    String name,
    @Nullable RuleVersion replaced,
    @Nullable RuleVersion current,
    @Nullable RuleVersion candidate,
    @Nullable String refusal) {
  public static NamedRule none(String name) {
    return new NamedRule(name, null, null, null, null);
  }

  public @Nullable RuleVersion preparing() {
    return refusal == null ? candidate : null;
  }

  /** The version that was put last, even if it was refused. */
  Optional<RuleVersion> newest() {
    return Optional.ofNullable(candidate != null ? candidate : current);
  }

  /** Changes with each put or deletion that has an effect. */
  public Optional<String> tag() {
    return newest().map(it -> RuleVersion.tag(it.version(), it.rule().text()));
  }

  /**
   * The window of a candidate that was refused for want of events that sites can keep, or else 0.
   */
  long wantedWindowMs() {
    return candidate != null
            && refusal != null
            && refusal.startsWith(Command.RefuseRule.LACKS_EVENTS)
            && candidate.rule().withinMs() <= Time.LONGEST_WHOLE_WINDOW_MS
        ? candidate.rule().withinMs()
        : 0;
  }

  /** Whether this is the text of the current version. */
  public boolean hasCurrent(String text) {
    return current != null && current.rule().text().equals(text);
  }

  /** Whether a put of this text would change nothing. */
  public boolean isAlready(String text) {
    return candidate == null
        ? hasCurrent(text)
        : refusal == null && candidate.rule().text().equals(text);
  }

  /** The current version and the one that is preparing, as far as they exist. */
  public List<RuleVersion> running() {
    return Stream.concat(Stream.ofNullable(current), Stream.ofNullable(preparing())).toList();
  }

  NamedRule withCurrent(RuleVersion version) {
    return new NamedRule(name, current, version, candidate, refusal);
  }

  /** Corrects the start of the current version. */
  NamedRule liveFrom(long fromMs) {
    return new NamedRule(
        name, replaced, Objects.requireNonNull(current).from(fromMs), candidate, refusal);
  }

  NamedRule withCandidate(@Nullable RuleVersion version) {
    return new NamedRule(name, replaced, current, version, null);
  }

  NamedRule refused(String reason) {
    return new NamedRule(name, replaced, current, candidate, reason);
  }

  /** Forgets the replaced version if it ended before this instant. */
  NamedRule forgetBefore(long timeMs) {
    return current != null && current.fromMs() < timeMs
        ? new NamedRule(name, null, current, candidate, refusal)
        : this;
  }
}
