package dev.insitu.rules;

import java.util.OptionalLong;

/**
 * What a rule's THEN does with each alert: it adds the key to a list. It changes no verdict.
 *
 * @param lifeMs for how long after the alert was raised; empty for good
 * @param mostPerHour how many new entries the rule may make in any 60 minutes
 */
public record Action(String list, OptionalLong lifeMs, int mostPerHour) {
  public static final int USUAL_MOST_PER_HOUR = 1_000;
  public static final int HIGHEST_MOST_PER_HOUR = 1_000_000_000;
}
