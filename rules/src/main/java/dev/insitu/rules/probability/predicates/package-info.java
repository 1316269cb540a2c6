/** The chance that one event passes a predicate. Start at {@link Odds}. */
package dev.insitu.rules.probability.predicates;
