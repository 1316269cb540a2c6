/**
 * The rule language, as the rest of Insitu sees it.
 *
 * <p>{@link Script} parses text into {@link Schema}s and {@link Rule}s. An {@link Evaluator} gives
 * the exact probability that a rule holds on some {@link Event}s, and a {@link Filter} gives each
 * event the weight by which sites rule a hit out. docs/rules.md has the meaning, and
 * docs/filters.md the proofs.
 */
package dev.insitu.rules;
