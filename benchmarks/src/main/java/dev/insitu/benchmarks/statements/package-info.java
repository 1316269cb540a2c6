/**
 * What a statement costs its owner. Start at {@link
 * dev.insitu.benchmarks.statements.StatementCost}.
 */
package dev.insitu.benchmarks.statements;
