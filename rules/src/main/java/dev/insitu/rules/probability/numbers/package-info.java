/**
 * Distributions of numbers, and bounds on them, which know nothing of rules. Start at {@link
 * Outcomes} and {@link Band}.
 */
package dev.insitu.rules.probability.numbers;
