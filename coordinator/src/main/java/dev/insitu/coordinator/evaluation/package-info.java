/**
 * Evaluates one key under one rule. A {@link dev.insitu.coordinator.evaluation.KeyEvaluation} reads
 * only immutable inputs and returns a {@link dev.insitu.coordinator.evaluation.Decision}, so it can
 * run on any thread, be stopped by its budget, and be run again.
 */
package dev.insitu.coordinator.evaluation;
