/**
 * The chance that a window holds a pattern. {@link PatternEvaluator} needs only one pass, and
 * {@link SequenceEvaluator} takes the general form.
 */
package dev.insitu.rules.probability.patterns;
